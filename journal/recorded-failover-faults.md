# Verdicts on the failover faults recorded at 7f5a4ee

A model gave these verdicts. Unless a row says "rerun", its evidence is the linked entry.

| Fault | Verdict | Evidence |
|---|---|---|
| Four seeds | Pass as scenarios | Rerun. [Only one](bugs/rejoin-waits.md#searches) demonstrably passes through the new rules. |
| Overloaded node; slow path | Fixed | Both scripts rerun on real processes |
| Harsh links; throttle; drain and two nodes; lost output; long round trips | Do not occur | [30 to 200 runs each](bugs/rejoin-waits.md#older-reports). Relatives of the harsh links and the lost output are open in `TestOpenFindingsKeepTheFailoverDeadline`. |
| Unexplained violations in `load` | Not reproduced, in a small sample | One run of `keyframe-storm.yaml --scale 0.1 --workers 3`: 78 affected, no violation. `faults.yaml` was not rerun. |
| Doubled load; cascades | Open | `TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver`. Nothing has run on separate machines. |
| Egress limit | Open | `TestNodeAtItsEgressLimitLowersQualityInsteadOfPausing` |
| Browsers' video gaps | Not reproduced, in a sample too small to tell | Two runs of `transports.test.js`: eight gaps, of 227 ms at most |
| Offline member | Mostly fixed | [Its entry](bugs/offline-sender-costs-a-rejoin.md) |
| Gateway failure | Nearly gone, and documented | [1 rejoin among 580](bugs/rejoin-waits.md#older-reports) |
| Fault to some clients | [Fixed](bugs/media-fault.md) for two clients, open for one | `TestRoomLeavesNodeThatOneOfItsClientsCannotReach` |
| Few poor clients | Mostly fixed; still a known limit | Rerun: no takeover in 60 runs of 2 minutes, with round trips up to 600 ms, 15% loss and outages |
| Healing partition | Does not occur | Rerun: 96 partitions of 0.3 to 2.5 s had no claim by a lookup, and moved no room twice |
| Silent zone | Occurs as documented, and breaks no promise | Rerun: in 30 crashes of one of two zones, the longest audio gap was 0.4 to 0.75 s. 142 of 408 receivers rejoined. |
| Missed gap and rejoin goals; Firefox's later video | Speed goals | No work |
| Screen sender's estimate | Not reproduced | [1,148 receivers](media-leads.md) |
| Keyframe requests | Not reproduced, in a sample too small to tell | Rerun with 12 affected clients for each of three faults: one request at most |
| Audio lost in a drain | Seen during joins and leaves, and [traced to the test](bugs/drain-gap-was-first-handshake.md) | Rerun at a round trip of 40 ms: 12 of 120 such drains lost 60 to 80 ms, and 60 without churn at most 20 ms. `TestDrainDuringJoinsAndLeavesLosesAtMostOneRoundTripOfAudio`. |
| Standby during `isolate-inbound` | Not reproduced | One rerun: the log shows the standbys replaced after 0.8 s |
| SDK of d7828ec | Not rerun; it concerns an upgrade from before the release, and the changelog states it | Upgrades [from 7f5a4ee](bugs/rejoin-waits.md#older-reports) were run |
| Lenient readings | Fixed | [The review](strict-failover-deadline.md). A rejoin's clock still stops while two processes have faults. |
| The checker's rules for new tiles, new senders and weak links | As defined | The same |
| First keyframe | [Fixed](bugs/checker-blames-lost-first-packet.md) | |
| The final read, room restarts, arrival times and two metrics | Kept | [An independent review](#review-of-the-checkers-exemptions) |
| Four further exemptions | Two exemptions narrowed, one kept, and one hides an open bug | The same |
| Eased deadline test | Replaced with the old watchdog | [`TestRecoveryDeadlines`](bugs/rejoin-waits.md) |
| Eased scenario | [Restored](strict-failover-deadline.md) | |
| Actions that the search omits | Covered by `search --extended` | It draws all five actions, links whose rate changes, and rooms of six with three cameras and a screen share. The plain search is unchanged. Neither leaves a fault in place for over 9 s. |

The documents' two contradictions are gone: the watermarks' description names its exceptions, and so does that of a gateway's failure.

## An owner that receives only small packets

An independent tester (a model) dropped inbound packets of over 576 bytes at the owner. Every tile froze, with no takeover and no rejoin, as at 7f5a4ee. Any packet extends the input term, so the node attributes the silence of each camera to its sender.
A rejoin to that node would repair nothing, and moving the room needs a comparison of paths with large packets. [It has since been fixed](bugs/wrong-mtu.md) for two senders or more.

## Extended search at 8d612ac

Of 3,000 schedules from seed 92000000, nine broke promise 1 and two promise 3. Neither of those two was traced.

| Seed | Miss |
|---|---|
| 92000275 | After four faults, a tile stayed paused for 4.4 s with no rejoin |
| 92000419 | After three faults, a rejoin restored video in 5.5 s |

Seeds 91005473, 91007180 and 91007958 still missed, by 34 to 266 ms. 31001968 and 81000248 passed.

## Plain search at e843d91

All 20,000 schedules from seed 94000000 passed. The seeds were fixed beforehand.

## Review of the checker's exemptions

An independent reviewer (a model) ran 600 plain schedules from seed 95000000, and 1,600 extended ones: 400 from 96000000 and 1,200 from 97000000.
That build had no excuse for a failed final read, a timeout or a deleted room, and logged how much of each other exemption a schedule used.
Five schedules failed, each with an empty final roster. The four that were read lose every store disk and end every node, which is the documented loss.
Nothing here ran on real processes.

| Exemption | Verdict | Evidence |
|---|---|---|
| The final read waits 40 s | Kept. It ends when a user could first read the roster, and the content is then checked in full. | 228 schedules lost the store. 224 waited 20 ms at most. The other four waited 4 to 19 s, and still failed. |
| The read stays with one gateway | Kept. A wrong roster still fails, but only one gateway's answers are checked. | Read only; the search does not use that code. |
| A room restarts after 10 minutes | Kept. Every member's leave must have been acknowledged. | No schedule is long enough. `TestRoster` fails an earlier deletion, and one with a member. |
| Estimated arrival times | Kept. It can hide a miss of up to 150 ms, in a deadline that does not start at a scheduled fault. | Every schedule was also checked with each frame's exact arrival. No count of violations differed. |
| Keyframe requests | Kept. No promise depends on it, but the limit of three is not always met. | Over three requests reached a sender in 19 schedules, six at most. With a FIR counted once for each source: 45 schedules, eight at most. Overlapping faults add to both. |
| `new_standby_p99_ms` | Kept. It measures the time until a receiver is protected, not until two standbys exist. | Read only. The search separately requires two standbys at its end. |
| A failed final read | **Narrowed** to two store members that are down | Any two processes of a zone sufficed, although the store kept its quorum. No schedule needs the excuse. Four new cases of `TestRoster` failed before. |
| A member ends 15 s behind | Kept. No promise sets a deadline for delivery, and the order is checked regardless. | The longest lag was 1.8 s. |
| A timeout on a slow link | **Narrowed** from 10 s under 300 kbps to 25 s under 60 kbps | It excused a removal on a steady 250 kbps, or 19 s after a link's return. Both are new cases of `TestDroppedCalls`, and failed before. No schedule needs the excuse. 64 runs with outages of 41 to 70 s have the same verdict under both rules. |
| Bitrate windows for each node | **Hides a broken promise**, which [is open](bugs/two-owners-exceed-the-estimate.md) | The sum of all nodes exceeded 110% in 8 extended schedules, and in no plain one. |

Both rules for a timeout can fail wrongly. If a whole room is offline, only the final read sees its removals, and the outage may have ended long before. That happened in 18 of the 64 runs.

## Searches at c4d66c8 and 18e1439

The seeds were fixed beforehand. At c4d66c8, 8,000 plain schedules from seed 100000000 had one miss of promise 3: 100007985.
2,000 extended ones from 101000000 had three (101000428, 101000435, 101000670), eight broken rosters and one node that stayed not ready.

| Search at 18e1439 | Seeds | Failure |
|---|---|---|
| 20,000 plain from 110000000 | 110006237, 110006418, 110008291, 110017426 | A rejoin took 5.1 to 7.0 s. In each, a zone's crash ended the room's nodes while a store member was down. Only the third was traced: the store waited for that member. |
| 3,000 extended from 111000000 | 111001944 | After a fault of 30 ms, a tile stayed paused for 4.9 s with no rejoin |
| | 111002254 | After three faults, a rejoin restored a paused tile in 5.6 s |
| | 111000042, 111000108, 111000273, 111000748, 111001340, 111002295, 111002822 | Promise 1, each with a wipe or rollback of every store disk and a failure of nodes; not traced |

## Searches at e473657

The seeds were fixed beforehand. The causes are read from the schedules, and were not traced.

| Search | Seeds | Failure |
|---|---|---|
| 20,000 plain from 140000001 | 140018746, 140018826 | A rejoin took 6.8 and 6.0 s. Nodes and store members had ended while one member was cut off. |
| | 140008739 | The rejoin for a paused tile on a lossy link came after 3.19 s |
| 3,000 extended from 160000001 | 160002039 | A rejoin took 6.4 s, after the only zone was killed while a store member was down |
| | 160000214, 160000912, 160000994, 160002034 | Promise 1, each with a wipe or rollback of every store disk and a failure of the room's nodes |

An earlier search of 6,000 extended schedules from 150000001, at 6ae67e3, had 29 failures against 26 at bcb3026. Of the three further ones, 150002110 was a lost leave that 1ba45c7 fixes, 150003506 is an open finding, and 150001511 fails at about half of its neighbouring seeds on both commits.

## Searches at 7587c66

The seeds were fixed beforehand. All six plain schedules fail with the same message at 8f7e55b.

| Search | Seeds | Failure |
|---|---|---|
| 20,000 plain from 180000001 | 180001454, 180011007, 180017833 | Rejoins of 5.6 to 7.7 s waited for a store member |
| | 180005164, 180010411 | A hung or isolated gateway delayed the end of a tile's pause, and the rejoins were 0.96 and 0.02 s late |
| | 180012412 | Restarted gateways were cut off before their first read of the store, and a rejoin took 8.2 s |
| 3,000 extended from 190000001 | 190000079, 190001411, 190001587, 190002026, 190002147, 190002300, 190002684, 190002787, 190002852 | Promise 1. Each wipes or rolls back every store disk and ends every node. |
