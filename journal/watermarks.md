> Commit a0b6490 has the code of this entry. The product has its beacon and its rejoin, [with some differences](bugs/rejoin-waits.md).

# Rejoin by watermark

## Problem

The [earlier watchdog](watchdog.md) guessed from silence and from nine hints whether a failure had cost the client media. Each finding of the fault search added a rule to both SDKs.
A rejoin was a new session, so it was delayed by up to 5 s and often cancelled, and the checker accepted the mere notice. Three cases still missed promise 3: overlapping faults,
old frames in a deep queue that looked like a recovery, and a stall of a node that had shed tiles.

## Design

The burden of proof is reversed. The forwarding path sends a beacon with an audio and a video watermark, and the client rejoins when one is 900 or 2,800 ms old.
A rejoin is an ICE restart with a fragment of SDP, so it need not wait. A *term* is a period in which the room's workers ran and received packets, and the owner heard its standbys and the cluster.

| A watermark rises to | Condition |
|---|---|
| The capture time of the speech sent, or of the oldest tile's latest frame | The client confirms that it has received or decoded it |
| For audio, the time until which every open microphone was heard to be silent | The standbys and a gateway, or else the store, prove that no other node has admitted a member |
| The client's latest rejoin request | None |
| The end of the term; for video, 1.2 s earlier | The watermark has reached the start of the term |

The last row keeps one sender's bad link from making a whole room rejoin. The change removed about 1,000 lines from the SDKs. The servers grew, so after all fixes the product is only about 225 lines smaller.

The strict checker landed together with the new SDK, not before it, and the old SDK was never measured under it. Its limit of 5 s for a rejoin
does not count outages of every node, every gateway or the store's quorum, nor video that a node has paused for overload.

## What the search found

| Finding | Fix |
|---|---|
| One waiver for all missing proofs hid a second fault | A term for each source of proof |
| A zone in the minority took rooms, because ICE restarts counted as lost media | Only a request for a new session counts |
| A cut-off owner restarted ICE, and the client's checks then failed at the standby | A new owner always restarts inherited sessions |
| Two standbys derived the same generation, and the client ignored the second for good | An unanswered inherited offer is replaced after 2 s |
| Confirming every unpaused tile made a room rejoin for one sender's outage | A tile is listed for 1 s after its latest frame, and for 3 s after a term starts |
| A node that only loses packets never ends its term | The lag of 1.2 s, and no confirmation once all video has stopped |
| Speech was lost, then the node's input, and the beacon no longer asked for confirmation | It asks while the watermark rests on that speech |
| An owner that was partitioned together with its standby kept proving its roster | The proof needs a gateway or the store |
| A subscription was lost with both gateways | The client holds its video watermark until it hears a gateway |
| A second fault struck during an answered rejoin, or while a sender was still missing: 1 in 7,000 schedules | The request repeats every 900 ms, and the owner answers without a further restart |
| A client spent 4 s of its 5 at a gateway that reached no owner | 2 s for a client without media |
| A rejoining client waited 3 s for a dial to a dead gateway | 1.4 s at first |
| No node claimed a room whose holders still sent packets but received none, since the distant store counted as late | Rejoin requests justify a claim; it needs the store, so a minority cannot use that |
| A gateway waited for a silent new owner although the old one had returned | Rejoining clients return to it after 2 s |
| A sender in mid-handshake and without a gateway was taken for a closed browser | A new owner expects it |

The repetition has a price. While a failure keeps a sender away, for at most 30 s, those who miss its media emit a brief `reconnecting` at each deadline.
The first version did so also for a sender who had been offline before a drain: 23 rejoins in 21 s. Such a sender then cost two, because a drain starts one term
on the draining node and, after waiting 3 s for the sender, another on the new owner. Each now omits the sender from its proof for the first 3 s of its term, so it costs none. After a node failure it still costs one.
The limit of 3 s keeps a later failure from hiding the sender's return. Promise 3 held in 1,500 random schedules, and, with and without this rule, in 300 runs in which the sender returned around a drain, 250 of them with a second fault.

Wrong guesses: a miss of 31 ms was blamed on sender reports, but came from mixing the delay of comfort noise with the time of speech.
A client rule to change gateway after 2 s without an offer changed nothing in the schedules of that time, and was removed; the gateway now does it.

## Results

Seeds 11088224, 12017732, 14019562 and 14026638 pass, and are in the search's `testdata`. Queues of 2 s on uplinks of 300 to 550 kbps: no miss in 300 runs, after 2 in 320 before the fixes.
The stall of a node that has shed tiles has its own test.

Searches of 20,000 to 30,000 schedules on intermediate builds failed 20, 7 and 5 times, and one of about 80,000 failed 11 times, from all causes.
Most of these findings now pass, some only because the timing changed. These five still miss promise 3:

- Seed 302387: zones 250 ms apart, a lossy new owner, and video back 5.19 s after the rejoin.
- Seed 8051865: 0.61 s of speech lost to a pause of the node, and after a silence 0.4 s to a client's change of address.
- Seed 9004794: the only healthy node had just restarted, its registration failed, and it claimed the room 5.8 s later.
  Retrying the registration after 50 ms instead of 500 ms saved 0.4 s and still missed, so it was not kept.
- Seed 9038860: a sender on a lossy link needed 4.7 s after its own outage to get an offer.
- Seed 9047419: a new owner whose claim had not committed did not know a member that the old owner had admitted. The listener was told late or never.

Commit 4a75865 then failed 5 of 80,000 new schedules. Commit db73f45 failed 10 of the 100,000 from seed 9200000, all on promise 3. They have not been examined:

- Restored after more than 5 s: 9205780, 9227794, 9238751 and 9238797.
- Told late or never: 9231962, 9279054, 9283689, 9284173, 9289461 and 9298943.

Simulation: 24 s, three nodes in three zones, four rooms of 2 to 12, one fault on the busiest node at 14 s. A third of the links are weak: 60 to 160 ms, 2 to 8% loss, 0.3 to 5 Mbps.
Each cell has three sets of 60 seeds (from 201, 301 and 401) on three successive builds; the last is the final one. A set has about 520 affected receivers, or 370 for the zone.

| Fault | Audio gap p99, ms | Video gap p99, ms | Rejoined | New session |
|---|---|---|---|---|
| kill | 382, 524, 382 | 786, 690, 937 | 2, 2, 0 | 0 |
| kill, store down | 376, 536, 382 | 768, 884, 937 | 2, 3, 0 | 0 |
| pause | 553, 625, 539 | 863, 1,047, 881 | 4, 10, 2 | 0 |
| isolate-peers | 192, 257, 223 | 595, 860, 451 | 1, 3, 2 | 0 |
| throttle | 680, 699, 573 | 1,227, 1,127, 911 | 6, 11, 6 | 0 |
| isolate-clients | 695, 743, 648 | 917, 1,201, 924 | 11, 20, 19 | 0 |
| crash of a zone | 593, 624, 583 | 813, 935, 850 | 3, 5, 2 | 0 |
| pause, a third on cellular traces | 2,426, 1,771, 703 | 9,710, 10,000, 3,757 | 59, 45, 33 | 2, 1, 2 |

The goal of under 0.5% new sessions is met here, but not in `faults.yaml`: seeds 7400 to 7407 had 42, 12, 31, 22, 16, 0, 16 and 23 among 547 to 934 affected clients.
In seed 7623, all 22 followed the last kill, 25 s after that of a zone. **The goals of 500 and 800 ms are mostly missed.** The crash of a zone also costs 35 to 48 ICE restarts in rooms that it does not affect.

Without a fault, nobody of 2,167 participants rejoined on the weak links. With a third on cellular traces there were about 14 rejoins a participant-hour (28 in one run of 90 s, none with a new session).
Their median length was 1.3 s, the link's outage included, and 345 ms of speech was late or lost in the second after the offer.

`node test/browser/experiments/takeover.js --loss 0.05`, one run each, before the repetition was added. No client needed a new session, and Firefox restarted ICE once.

| Round trip, faults | Longest audio gap, Chromium / Firefox | Longest video gap, Chromium / Firefox |
|---|---|---|
| 40 ms, 15 | 454 / 450 ms | 550 / **874** ms |
| 100 ms, 12 | **536** / **506** ms | 627 / **851** ms |

Hidden, silent tabs rejoin after 710 to 800 ms in both browsers. The SDK of 7f5a4ee on this cluster, and this SDK on a cluster of 7f5a4ee, followed a takeover without a loop; each was one manual run.

## Two handovers in quick succession

In `sim scenarios/faults.yaml --seed 77101`, the drain cost 29 new sessions of 270 at ba76f51, and none at d2af304. A node that had received 11 rooms entered quarantine
0.56 s later, just after its first ICE restarts, and handed the rooms over again. The Go SDK checked an offer's epoch only after its apply delay. By then it had the next owner's
nomination and `joined`, so it concluded that the room had returned to an earlier owner. It now checks on arrival. The JavaScript SDK has no such check.

On one build, the fix took the drain from 33 rejoins with 28 new sessions to 5 with none. `--duration 118s` changes the run, and does not reproduce the race.

## The ten misses of db73f45, and what followed

| Seeds | Cause | Fix |
|---|---|---|
| 9238751, 9227794, 302387 | Timeouts that had grown in an outage, or a gateway that answered but reached no owner, kept a client from a working gateway | It dials further gateways and keeps the earlier connections |
| 9227794, 9004794 | The simulated store client waited for a dead member | [The model](checker.md#back-to-the-stricter-readings) |
| 9205780 | The store never had a quorum, and every holder was paused. The checker had taken an offer for the store's return | Exact outages |
| 9231962 | An owner without standbys took the gateway of its own partition as proof of its roster | It needs the store while a gateway is silent |
| 9238797 | A sender stayed with such an owner after the majority had claimed the room | None of its own; see below |
| 9279054 | An offer from a replaced owner ended a session that had media | The client ignores it while it has media |
| 9283689 | A single keyframe confirmed a paused tile | A keyframe confirms only the frame before it |
| 9284173 | A new sender's capture times seemed to be 240 ms late | A margin of 300 ms |
| 9289461 | One member's speech let the term hide another's missing microphone | Every microphone must have been heard in the term |
| 9298943 | A drain ignored an offline sender who needed signalling to return | Only if it has answered its offer |
| 8051865 | Two faults' gaps were added across a pause | The checker |

Seeds 9038860 and 9047419 were not traced again; the second no longer failed. A fix shifts the timing of every schedule, so the evidence for the fixes is the searches below, and not these seeds.

**The search had only drawn rooms with one camera.** With three, 7 of 18,000 schedules missed the promise, mostly under packet loss or a rate limit. What the node had *sent* raised the watermarks, and a tile
that it paused looked like one that a slow link could not carry. A term now also needs some client of the worker to get 16 packets in a row without a queue. Beyond its end, no frame counts, and only
acknowledged speech. The client also dates its last packet or frame by the beacon's age, since a queue releases media from before the fault.

A room of 60 whose two nodes were limited to 3 Mbps for 1.5 s in every 2.5 s had 61 misses in 80 s. Each step is on top of the one before:

| Step | Misses |
|---|---|
| Listing paused tiles, with the fixes above | 35 |
| That term, for video | 17 |
| Also for audio, and the client's dating | 32 |
| A paused tile counts after a new term | 3 and 2 in two seeds |
| Only acknowledged speech | 0, 1 and 3 |
| With the node's [shared loss](gray-failures.md) and the fixes below | 0, 1, 0 and 0; that one by 30 ms |

| Later finding | Fix |
|---|---|
| **A camera stayed off for good.** The failing owner had stopped its layer, and the replica said that it was on | A new owner repeats the encodings |
| The owner and both standbys were cut off from the clients | The owner tries another standby when a request is repeated |
| A standby named a replaced owner in every lookup for 5 s | It follows that owner's successor |
| An owner that received nothing still sent packets, so no gateway reported lost media while the store was down | Every connection gets the request and the pings, and 1.8 s past the deadline counts as silence |
| Such an owner took its senders for closed browsers | Not while it hears nobody |
| A subscription was lost after `joined`, or with the owner | The client holds its watermark again |
| A member that only the store knew was covered by the running term | Its discovery starts a term |
| An outage of 2 s during a rejoin raced with the timeout for a new session, and failed `recovery.test.js` | 3 s; it then passed 12 times in a row |

Wrong turns, each found by a search or a test:

- Ignoring all keyframes made whole rooms rejoin for a sender with a stalled downlink, which sends nothing else: 49 rejoins a participant-hour against 20.
- Subtracting the whole video age counted one paused tile twice. It is bounded by 700 ms.
- With parallel connections, a late `resume` named the previous session and cost another.
- A standby that followed a successor numbered its ICE generations from the wrong epoch.

| Build | Schedules | Misses of promise 3 |
|---|---|---|
| With that term | 90,000, filtered | 7 |
| Merged with shared loss | 90,000, filtered | 3 |
| The next | 90,000, filtered | 2 |
| 80fc911 | 120,000, filtered | 3 |
| Just before 5feb555 | 100,002 from seed 30000000 | 8, and one rewind that has since been fixed |
| Just before 14d0057 | 100,002 from seed 31000000 | 4 |
| 14d0057, before its last rebase | 45,000 from seed 32000000 | 1 |

A filtered search skipped the schedules with under three faults, and those with under five unless one hit a zone, which is over half.

**Promise 3 is still missed in a few of 100,000 schedules.** Three of those eight are fixed: a tile was paused just as its sender returned (twice), and the heartbeats of a gateway that received nothing
vouched for a subscription. Three are not, and two were not traced:

- Seed 30011308: a sender without signalling or media seems to have been taken for a closed browser just before it returned.
- Seed 30089895: speech began while its sender was moving to the new owner, the watermark passed it, and the node then failed. The rejoin came 86 ms late.
- Seed 30020205: speech began again just before a second fault, and the checker added both gaps, to 1.029 s. The definition may excuse this; the checker was left as it is.

Of the last five misses, two rejoins came 67 and 86 ms late, and three restored media after 5.5 to 6.5 s. Their seeds were not recorded; the next section has the one that was found again.
Seven scenarios with faults had no violation in 48 runs at full size on an early build, and four of them none in 12 runs at scale 0.15 on the last.

Without a fault and with a third on cellular traces, three runs of 90 s had 22 to 23 rejoins a participant-hour; db73f45 had 20 on the first of these seeds. Of 159 rejoins, 10 needed a new session,
and each lost at most 223 ms of audio.

New sessions on 80fc911, in the simulation of the results above, with seeds 701 to 800:

| Links and fault | Affected | Rejoined | New session |
|---|---|---|---|
| A third weak, pause | 860 | 10 | 0 |
| A third cellular, pause | 859 | 70 | 1 |
| A third cellular, crash of a zone | 578 | 42 | 1 |
| A third cellular, kill with the store down | 859 | 53 | 1 |

In nine seeds of `faults.yaml` on an earlier build, 144 of 6,780 affected clients needed a new session. All followed the last fault, which kills three of six nodes at once, and so every holder of some rooms' keys.

## Near misses, and rejoins without a fault

At least the first 47,000 seeds from 31000000 were searched again on a build of that time, filtered, and with a limit of 4.2 s instead of 5 s for a rejoin. It found one miss and four near misses.
The other four of the five misses remain untraced.

| Seed | Result | Cause |
|---|---|---|
| 31041836 | Rejoin 86 ms late | A new owner raised the audio watermark on a sender's first packets, just after that sender's uplink had a backlog of 1.2 s. It seems to have dated queued speech by its arrival. The schedule now passes with 151 seeds, but no fix was aimed at it. |
| 31011254 | 4.5 s, and 5.9 s with a longer fault | The owner, a gateway and the store's quorum were paused while the other gateway restarted. The standby needed a client's report of silence, which came 0.2 s after its grant had expired. |
| 31047580 | 4.7 s | The only standby was throttled and did not take over. It named the crashed owner in every lookup until its grant expired. |
| 31016834, 31023247 | 4.3 s | With zones 250 ms apart, the lookup and the claim took 1.9 s, and a new session on a lossy link 1.3 s or more. A gateway that knows no owner causes two reads of the header. |

Only the second is fixed. A client with one hung connection had waited a whole second after a refused dial, and so tried the restarting gateway only every 2 s. Both SDKs now dial after the back-off.
With that gateway down for 0.9 to 3.5 s, the schedule missed the promise in 23 of 160 runs before, and in none after. Then 6,000 schedules from seed 33000000 passed.

Seed 30089895 had been misread above. It has the cause of 30020205: the first fault cost 0.3 s of speech, and speech began again 3 ms, or 25 ms, before the second.
The checker adds both gaps. To pass, the watermark would have to carry the first gap across the pause.

Rejoins without a fault have three causes. In each, the node's evidence is the same as under a rate limit on its own network, so no rule was relaxed.

- In `all-hands.yaml`, seed 8102, all 300 links lose rate together at 29 s. That starts a new delivery term and a shared loss, so each paused tile must resume within its deadline.
  Six receivers rejoined for video; the four that were traced at the node had estimates of 300 kbps. Five rejoined for audio. Only the first 53 s were examined, with 12 of the run's rejoins; an earlier build had 29 in all.
- With 30 clients joining in 3 s under `node_egress` of 14 or 25 Mbps, four runs had 1 to 7 rejoins, all in the first 9 s. Those that were traced followed a shared loss, probably from an overflow of the egress.
- In `spread-all-hands.yaml`, seed 8102, one weak receiver's video watermark stood still although its pictures were recent, because its worker's delivery term had ended 2.2 s earlier.
  No other receiver shared that stale term, so it seems to have been that worker's only client.

## The search at 2223541

The seeds were fixed beforehand: 100,000 from 40000000, and 12,000 with `--spread` from 41000000. Only promise 3 was missed. [A later entry](rare-misses.md) traces the plain ones.

| Search | The rejoin came late, or never | The rejoin restored media after more than 5 s |
|---|---|---|
| Plain | 40002127 (1.09 s), 40056038 (1.24 s), 40068788 (1.49 s) | 40037911 (6.7 s) |
| `--spread` | 41001128 (never; a gap of 1.7 s), 41010810 (1.34 s) | 41001796, 41002431, 41005947, 41008671 (5.0 to 5.3 s); 41009738, 41011673 (6.2, 6.3 s); 41011633 (7.9 s), 41010203 (8.8 s), 41004675 (10.6 s) |

## Open

- The first beacon of a new owner sets the clock offset, so one that has queued makes the watermarks too new. One of the schedules above missed by 30 ms, probably for that reason.
- A lossy or limited node with about four clients may keep its room for over 5 s, and a rejoin does not move it.
- The delivery term belongs to one worker. One for the whole node would spare a lone weak receiver its rejoins.
- A standby that gets no proof of a failure for 3 s loses its grant. If the store is down too, the room waits for the store or the owner.
