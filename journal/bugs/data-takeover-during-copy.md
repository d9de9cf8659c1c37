# A takeover during the copy of the history lost echoed messages

**Found by** an independent tester (a model), on real processes. A random test of stalls, and a rerun with packet loss, led to the causes after the first two.

**Symptom.** An owner appointed new standbys and paused for 0.6 s. A member who was offline missed 10 of 110 echoed messages, although no process had exited.
With 14 to 32% packet loss, members got `dataGap`, and some messages twice.

| Cause | Fix |
|---|---|
| A standby with a partial log discarded it at the takeover, and asked nobody for the rest | It fetches the rest from any node whose log has the last required index. Nodes keep a standby's log for 60 s after its grant, as they did an owner's. |
| An owner's pending entries may have been echoed by its predecessor. A new standby did not know that it lacked them. | `RequiredDataIndex` in each replication names the last of them |
| An owner whose term ended while it waited for its predecessor's log had nothing to give its successor | Its summary names that predecessor, and the successor asks there |
| A claim without a replica gave up on a stalled owner after about 150 ms | It waits 5 s, unless the owner's connections are closed |
| After a lost reply, a second standby's repeated claim read its own name, and asked the wrong owner | It remembers the owner that its first claim replaced |
| After a lost reply to a claim without a replica, the header named a node that had no log | That node refers its successor to the owner that it replaced |
| The node crashed if a read of stored messages finished after the old owner's log had arrived | The result is ignored |

Asking only the previous owner was rejected: after two takeovers its log is partial too. Refusing the takeover until the copy ends was rejected: media would stop for the chat's sake.
New messages wait outside the log during the fetch, so the log stays a prefix of the holder's, and a repeat is recognised by the fetched entries.
Each member keeps the index of its join, so the fetch gives it no earlier message.

**Cost.** After such a takeover, messages wait for the fetch: one round trip for each 64 KiB. If no node has the entries, `dataGap` comes after 1 s, or after 30 s if some node is silent or of the earlier release.
After the silent loss of all holders, messages wait 5 s longer. A node keeps up to four ended logs of a room for 60 s, instead of one.

**Still open.** The only holder stays silent for longer than those timeouts.

**Tests.** `data_backfill_test.go` in `internal/sfu/control`. `TestRandomStallsDuringCopiesLoseNoMessage` passed 800 schedules, and shows the crash without its fix.
