# Messages expired while their recipient kept resuming briefly

**Found by** an independent tester (a model), as a lead from random faults: one client got `dataGap` and lacked a message, although the store was never lost.

**Trace.** The store's log shows that the member resumed at 53, 66, 91 and 119 s, and acknowledged only the first and the last. The run's clients were mostly offline: it had 321 unreliable deliveries, where others had over 80,000. The gap came at 120 s, for a message from before 60 s. So the history of 60 s had expired, as protocol.md allows, and the store had lost nothing.

**Cause.** Each resume restarts the member's timeout, so a member can outlast the history. A client that is far behind extends the history, but only if it is still behind at the room's tick. A replay that was written to a closing connection counted as read.

**Fix.** A resume that lacks a message older than 20 s extends the history by 60 s. A younger message outlasts the timeout of 30 s anyway, so ordinary resumes should extend nothing. They [did at first](resumes-keep-messages-of-others.md).

**Cost.** Such a room keeps its messages longer, within the same 4 MiB.

**Test.** `TestResumesThatEndBeforeTheirReplayKeepTheMessages` in `internal/sfu/control` reproduces that sequence. The random run was not repeated.
