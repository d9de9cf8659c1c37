# A drain discarded copies of ended rooms

**Found by** an independent tester (a model). With 12,000 ended rooms, three nodes restarted in turn and the store was wiped 3 s later.
20 of 100 revoked tokens joined, and logs were missing.

**Causes.**

1. The node queued every copy at once, unregistered and exited. The exit discarded the queue, and peers logged `unexpected EOF`.
2. It chose the new holders once, so a peer that was late at that instant got nothing, even if no other copy existed.
3. Three minutes after a scan, only the scanning node passes a scanned copy on. If it drained while both other holders ran, it sent
   nothing, and neither did they at their drains. Reading the code revealed this one.

**Fix.** `copyHandover` sends 1,000 rooms at a time, waits for an acknowledgement, and repeats a batch after 1 s. The request is a
`Replication` without a room, which 7f5a4ee answers too. A heartbeat would not do, since it overtakes other messages. The drain also waits
while it has the only copy and a peer may return. A draining scanner sends its scanned copies again, which renews them.

**Tests.** `TestDrainWaitsUntilThePeerHasItsEndedRooms` and `TestRemovalThatWasLoadedFromTheStoreSurvivesFastRollingRestartAndLossOfStore`
fail without the fix. On real processes, with 12,000 rooms and two rounds of restarts and a wipe, the earlier build had 124 violations
and this one none, in one run each.

**Cost.** The drains that sent those rooms took 4.2 to 4.9 s instead of 3.8 s. A node whose peers are all silent can use the whole 20 s.
What it has not sent by then is left to the other holders and to the scan.

## The duration of the restoration

The same tester saw joins wait for 12 to 24 s after the wipe. Here they waited for 18 to 35 s, with two clusters on three cores, and
9 to 25 s on the build that had lost copies. Each room takes a read by every holder and a transaction, and no join may precede the
revocations. The outage correctly lasted beyond 30 s. Making it shorter is speed work, so the docs now give the figure.
