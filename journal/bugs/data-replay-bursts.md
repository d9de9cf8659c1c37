# Replays and snapshots of data messages stalled the nodes

**Found by** two independent testers (models).

**Symptom.** When 300 members resumed and each had missed 3 MiB, 28,659 of 28,800 deliveries were lost, and unrelated rooms had 6 takeovers. One restart with 120 full histories caused 8 takeovers and closed 108 cluster connections.

**Cause.** A resume encoded the whole history for that member at once, and a snapshot carried a room's whole log. Heartbeats waited behind both, and each replacement repeated the burst.

**Fix.** Both are windows that acknowledgements reopen. A node has at most 512 KiB outstanding to a gateway, and 128 KiB for one client; clients that need the same message share it.
It has 512 KiB outstanding to a standby, where rooms take turns of 64 KiB. A snapshot has no messages: the standby answers with the end of its log, and the copy continues from there, so a takeover copies almost nothing.
A member's replicated sequence never passes the messages that this standby was sent. A move waits for the copy, and so does the release of a standby that drains.

The paced replay then saturated the gateway with compression: on two shared cores, 4 of the 300 members could not resume within their timeout in one of four runs.
The gateway therefore compresses on all processors but one. All 300 then resume within 3 s, and the replay takes 20 to 28 s in place of 14 s. A limit of one goroutine for each processor still delayed resumes by over 4 s.

With 3,000 members on four cores, shared with the clients, the replay of 9.4 GB moved no room, but outlasted the history's 60 s. Messages that a connected client has yet to read therefore expire only by size.
In the next run 96% of the deliveries arrived, with 3 notices of a gap. 125 members did not resume in the 10 s that the outage had left them. The cores were saturated, and the clients' share of that was not separated.
With 1,200 full histories, a restart caused no takeover and closed no connection.

Rejected: a fixed rate, which is too high for some links and too low for others. Copying the history backwards beside the live messages would not delay echoes, but a standby of the earlier release could not store it.

**Cost.** A room's new messages wait while its history is copied to a new standby: a few milliseconds for chat, and seconds where hundreds of logs are full. One link carries 512 KiB for each round trip.
Deliveries to a gateway of the earlier release are not paced. The messages between processes have new fields, which that release ignores.

**Test.** `TestReplayToManyMembersIsPaced` and `TestHistoriesAreCopiedInTurnsAndSurviveSuccessiveDrains` in `internal/sfu/control`; `internal/gateway/server/writers_test.go`.
