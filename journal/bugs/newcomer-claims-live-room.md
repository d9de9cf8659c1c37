# A newcomer beyond a partition claimed a live room

**Found by** an independent tester (a model), with two zones that lost each other and both reached the store.

**Symptom.** A join through the other zone's gateway had the room claimed there. The old owner wrote nothing, and so was never fenced. After 30 s the new owner timed out the members who were talking on the old one.

**Cause.** A lookup took silence for failure, although the store could have shown that the owner was alive. An owner verified its header only while it had no client.

**Fix.** A node that has lost a peer and a gateway rewrites one key every 400 ms. A lookup that finds that key claims only if it stays unchanged for 1.5 s. The node also writes each room's header every 10 s,
for a claim that came before its first renewal or followed a client's report of silence.

Renewing every room's header instead would cost thousands of writes a second whenever a zone fails. Permanent renewals would delay every recovery without a standby; a key that is normally absent delays none.

**Cost.** One more read before such a claim. If a room's nodes all fail while they suspect a partition, its recovery waits 1.5 s unless its clients report silence. The store has a new kind of key, which earlier programs ignore.

**Tests.** `TestNewcomerBeyondPartitionClaimsNoLiveRoom` and `TestOwnerLearnsOfClaimFromBeyondPartition` in `internal/sfu/control`.
