# An end just after a takeover gave needless gaps

**Found by** an independent tester (a model), once: nine members got a `dataGap` after a drain.

**Cause.** The first guess was that `FindLastReceivedIndex` counts messages in flight. That is right, since they commit with the leave. But until a new owner has loaded the data log, it can only answer with the room's last index,
so an end gave a gap to everyone who was not a recipient of the last message. Virtual time shows that. The tester's run was not repeated, so it may have had another cause.

**Fix.** An end waits for the load, like the commands that set state. It then also delivers the messages that members lack.

**What remains.** A removal does not wait, since the load can take seconds. The removed member can get such a gap.

**Test.** `TestEndDuringTheLoadOfTheDataLogReportsNoNeedlessGap`.
