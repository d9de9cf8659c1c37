# After a wipe, a roster that three running nodes held was lost

**Found by** independent testers (models). The call ended if connections to its nodes failed for 12 s, if they were silent for 40 s, or if every other process had restarted.

**Cause.** Three quick connection failures counted as an exit, and the wait for a silent node ended after 30 s. The members' own resumes then created an empty room,
whose later creation time prevailed over the copies.

**Fix.** A resume never creates a room. A gateway collects evidence of rooms: resume tokens, which now name their owner by a hash, and the versions that owners report in heartbeat replies.
While a node that may have a copy is unreachable, it tells every node of the room, and none claims it if the store is behind. Other rooms proceed after 30 s.
If no copy arrives, members get the reason `roster-lost`, where they got `timeout`.

| Option | Verdict |
|---|---|
| Tell a refused connection from a missing route | Not enough: a firewall's reset looks like an exit. |
| Keep the whole cluster waiting, or all new rooms | Rejected: one dead machine would stop every new meeting. |
| A key in the store for each awaited room | Rejected: its expiry would compare two hosts' clocks. A list that gateways repeat needs neither a clock nor a write. |
| Wait without limit | Rejected: the name of a room whose machines are gone would be unusable. The limit is an hour while members have media, and 30 s only if they have none and the nodes refuse connections. |
| Resume tokens alone | Built first. It missed a room whose clients were beyond the partition with its nodes, so owners report their rooms too. |

**Still open.** If every gateway that reaches the store has restarted, and a newcomer joins before any member resumes, nothing knows of the room. Both histories are then acknowledged
under the same member IDs. A merge would have to give one side new IDs in mid-call, which the protocol and both SDKs exclude; it was not built. The older side is told `roster-lost`.

**Cost.** Three nodes that have exited delay a restoration by 30 s, where it took 0.5 s. A room whose nodes are gone waits for 30 s to 10 minutes. A gateway keeps each room's name and version.

**Tests.** `TestRoomWaitsForItsUnreachableNodes`, `TestNewcomerWaitsForRoomWhoseMembersDoNotResume`, `TestMembersLearnThatNoCopyIsLeft`, `TestWaitForSilentNodesEnds` and `TestResumeDoesNotCreateDeletedRoom`.
`TestRosterSurvivesNewcomerWhenNoReachableProcessKnowsOfTheRoom` is expected to fail.
`TestRoomThatWasCreatedTwiceEndsWithOneRoster` shows that the cluster then converges. It first found a node that opened one epoch in both rooms, so a node now declines the epochs that it has seen in the earlier one.
