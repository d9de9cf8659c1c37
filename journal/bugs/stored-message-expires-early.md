# The stored copy of a data message expired 60 s after its acceptance

**Found by** an independent tester (a model). With no standby, the store hung for 52 s, and the owner was killed 11 s after the echo. A member who resumed 13 s after the echo never got the message (2 of 2 runs).

**Cause.** The deletion was scheduled when the write started. [The earlier fix](data-expires-at-delivery.md) covered only the copies in memory.

**Fix.** A deletion covers only the messages whose write was confirmed when it was scheduled. After the owner's term it covers all of them.

**Cost.** A room's first stored messages stay for 120 s, as later ones already could.

**Test.** `TestStoredMessageRetentionCountsFromDelivery` in `internal/sfu/control` fails without the fix. The tester's script passes.
