# A stalled reader of standard error hung a node

**Found by** an independent tester (a model). Two nodes whose 64 KiB pipes were not read hung at the next takeover, which logs a line for each room.

**Cause.** The control loop wrote its log lines synchronously.

**Fix.** A goroutine writes them from a queue of 8,192 lines. Beyond that, lines are dropped, and their count is logged when the reader returns.
A plain queue would lose the last line before an exit or a panic, so an error record and the end of the process wait up to 100 ms for it, once for each stall.

**Cost.** A SIGKILL can lose the lines that are still queued.

**Tests.** `TestStalledReaderBlocksNoLogger` and `TestProcessWithUnreadLogObeysSIGTERM`.
