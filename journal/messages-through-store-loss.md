# Data messages through a loss of the store

**Problem.** Only the owner had a room's log in memory. If it changed during a loss of the store, the members got `dataGap`, and a message whose echo was lost was accepted again.
Commit 59a92dc7 kept those messages on the standbys.

**Choice.** Every holder mirrors the room's committed message keys, and writes back those that the store lacks, after its rosters. The store gets the union of all copies. The owner's rewrite is deleted.

| Question | Choice | Rejected, without a trial |
|---|---|---|
| Does the echo wait for the standbys? | No. The keys are sent in the same pass as the echo. | Waiting stops chat for each silent standby, and an owner must still continue alone, so the loss stays possible. |
| How do the keys travel? | As a byte stream in the paced window of the payloads, after their header | Inside the roster's delta: an entry of 256 KiB would delay heartbeats to a distant standby. |
| Who reports? | Every node | Only the latest header's: its keys can lag behind another node's. The model has that mutant. |
| A standby's copy may lack the last messages. Who gets a gap? | Everyone, if a member resumes with an unknown index, or a sender leaves before it has shown its index | A gap whenever the owner has not reported. It is simpler and always in position, but false in nearly every such takeover. |

**Cost.** A commit with messages sends each standby its header and its entry, and gets one acknowledgement: six envelopes, and twice the bytes that the store's budget allows.
`bench/control -down 10s` ran alternately on an idle machine with 32 vCPUs, at 1d65a1bb and ed745317:

| | Before | After |
|---|---|---|
| Chat without the surge, p99 in ms | 18.1, 9.3, 10.9 | 10.4, 9.1, 8.4 |
| Join during the surge, p99 in ms | 214, 101, 103 | 116, 168, 94 |
| CPU seconds of the whole run | 1,037, 975, 973 | 1,009, 1,027, 1,011 |

The first run waited 63 s for its host. The CPU cost is about 4%. The time of a report with the whole budget retained, up to 180 MB, is unmeasured.

**What the stricter search found.** The simulator now records which indexes lose their last copy. Only those may be missing. A build that adds a store loss and a node's fault to every schedule found:

| Finding | Fix |
|---|---|
| A client of a destroyed later owner has a higher index than an earlier owner's new messages, and skipped them. | The header keeps the index at which the generation began. |
| An epoch repeats in a later generation, and so did its indexes. | The counter starts at a hash of the generation's ID. |
| Both SDKs forgot the senders' sequences at each roster reset, so a replay was delivered twice. | They forget once in a generation, and only above `commonMemberId`. |
| A node whose grant waited for the store got keys without their header. | The header precedes each chunk. |
| `needsOperator` was true for 10 ms although the gateway knew every node. The simulated operator retired the node with a room's only copy. | It is false until the gateway has written its registry. |

| Search at b2db3045 | First seed | Schedules | Data violations | Others |
|---|---|---|---|---|
| `--requests` | 9500000 | 2,000 | 0 | 0 |
| `--requests --extended` | 9300000 | 2,000 | 0 | 3 miss promise 3 |
| `--requests`, a loss in each | 9200000 | 2,000 | 0 | 4 miss promise 3; the last finding above |
| `--requests --extended`, a loss in each | 9400000 | 1,500 | 0 | 1 misses promise 3; 1 node is not ready |

**Limits.**

- A gap can be false: the store and the owner were lost, and a sender left before it showed its index. The standbys see the same if it had sent a message that reached none of them. The checker allows that notice, but no missing message. It is [now limited](bugs/false-gap-at-absent-sender.md) to senders that were attached at the loss.
- A lost message is not reported if everyone who saw it is gone, and no surviving copy lists its sender.
- Nor is it if its sender never returns, and the room continues from an earlier owner's own state or from a rolled-back disk. A timeout could count there too, at the cost of a false gap after every loss of the store.
- SDKs before this change can deliver a message twice after a roster reset.

**The upgrade from 59a92dc7.** That release stored messages only while an owner had no standby. Those are replayed (`TestMessagesThatAnEarlierReleaseStoredAreReplayed`).
The others were in the memory of the processes that the upgrade stops, so the `dataGap` is true. The upgrade test's clients, built from that release, fail on a repeat or on a skip without a gap.

## The tables of 59a92dc7's README

| Row | Outcome | Test, or why no design avoids it |
|---|---|---|
| **Rosters and data** | | |
| 1. Store and every copy lost | Limit | No copy exists. An unreachable one is awaited. `TestUnreportedRoomEnds` |
| 2. Revocations without a copy | Gone | `TestRevocationsHaveCopiesSoonAfterTheirHoldersCrashWhileTheScanningNodeRuns` |
| 3. An ended room's holders are unreachable | Gone | `TestRevocationSurvivesAJoinWhileTheLastHoldersArePaused` |
| 4. A newcomer joins first | Gone with `store.expects_data`; else a limit | An empty store equals a first installation. `TestRosterSurvivesNewcomerWhenNoReachableProcessKnowsOfTheRoom` |
| 5. Store members are replaced | Limit | No copy exists. It starts a generation. `TestIncompleteRecoveryWaitsForAnOperator` |
| 6. Echoed messages in a partition | Gone; a limit beyond the byte budget | Storing every text delays joins by 5 to 14 s. `TestEchoedMessagesSurviveAPreviousOwnerThatStaysUnreachable` |
| 7. Both standbys take over | Gone | `TestMembersWhoFollowBothStandbysMissNoMessage` |
| 8. Webhooks after every node and disk is lost | Limit | No copy exists. Earlier tokens are refused. |
| 9. `restore` without its file | Gone | `TestEachRestoreStartsAGeneration` |
| 10. An overtaken `attempt` | Gone | `TestOvertakenAttemptIsDiscardedAfterAllHoldersHaveCrashed` |
| 11. A slow clock | Gone | `TestCancellationIsDeletedAfterAGatewayHasStartedWithASlowClock` |
| **Partitions** | | |
| 1. A minority takes a room | The wait is gone; the rejoin is a limit | A takeover cannot consult the store. `TestJoinsAndMessagesContinueAfterAMinorityHasTakenARoom` |
| 2. A standby confirms a resume | Gone | `TestUnclaimedOwnerWithMostNodesConfirmsNoResumeAfterALeave` |
| 3. A cut-off owner splits the call | The false confirmation is gone; the timeout is a limit | Those members look offline. `TestMembersOfACutOffOwnerKeepTheirMediaAndLearnOfTheirTimeout` |
| 4. An owner refuses resumes | Gone | `TestMemberWithoutMediaResumesAtAnOwnerWithoutStandbysAndStore` |
| 5. 404 after 24 hours | Gone | `TestRepeatedEndIsPendingAfterADayOfPartition` |
| 6. 200 without a gateway | Gone | `TestRemovalIsPendingIfAProxyClosesTheConnectionsOfAnOwnerWithoutAGateway` |
| 7. 200 beside a majority | Gone | `TestRemovalIsPendingAtASuccessorThatSeesNoLostMajority` |
| 8. 503 after two zones fail | Gone | `TestEndIsConfirmedAfterOneOfTwoCrashedHostsHasReturned` |
| 9. 503 after members vanish | Limit: 202 until a retirement | A partition looks the same. `TestEndAwaitsRetirementAfterSeveralMembersHaveVanishedWithAHost` |
| 10. 503 after all holders crash | The same | `TestEndAwaitsRetirementAtANewNodeAfterTheHoldersHaveCrashedWithResets` |

## The other expected failures

Most concern delay, capacity or picture quality. These give a wrong result:

| Case | Why it stays |
|---|---|
| An update of a 7f5a4ee SDK crosses a mute and changes nothing else. | Its bytes equal those of an unmute. |
| A `restore` undoes a later mute or unmute for that Go SDK. | No server has a copy, and that client does not report its sources. |
| An SRTP packet from just before a takeover can be replayed. | Closing it needs a replication of each packet before its forwarding, or a handshake at each takeover. |
| A rollback's witnesses are all cut off, and a restarted gateway answers from the old disk, for example 404 to an `end`. The later state returns with the repair. | Nothing that it reaches differs from a store without a loss. |
