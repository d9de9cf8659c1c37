# Header format 2 was written while an older process was restarting

**Found by** an independent tester (a model). A node of d7828ec came back from a restart, was given rooms that it could not decode, and they took no joins.

**Cause.** The choice of format looked only at the processes that were connected at that instant.

**Fix.** Every process remembers an older one until its address answers with the later format, or for 10 minutes. Nodes tell the gateways, which covers a node that has just started.
An older node is not made a standby by one that has rooms of format 2.

**Cost.** If an older process is retired, format 2 starts 10 minutes later. One that returns after longer than that still cannot read the rooms.

**Test.** `TestLaterStoreFormatWaitsForProcessThatIsAway`.
