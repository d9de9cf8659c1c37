# An end or a removal just after a takeover gave needless gaps

**Found by** an independent tester (a model), once: nine members got a `dataGap` after a drain.

**Cause.** The first guess was that `FindLastReceivedIndex` counts messages in flight. That is right, since they commit with the leave. But until a new owner has loaded the data log, it can only answer with the room's last index,
so an end gave a gap to everyone who was not a recipient of the last message. Virtual time shows that. The tester's run was not repeated, so it may have had another cause.

**Fix.** An end and a removal wait for the load, like the commands that set state. They then also deliver the messages that the members lack.
At first only an end waited. Two runs of random faults on real processes then had 2 and 5 gaps; the four that were inspected came at a member's own removal.

**Cost.** Just after a takeover, a removal takes one more read for each 256 KiB of retained messages.

**The other leaves.** A join that replaces a member, and a timeout, gave the same gap. They now wait for the load too, so a reload just after a takeover takes those reads longer. The timeout has no test.

**Tests.** `data_load_test.go` in `internal/sfu/control`.
