# An owner beyond a partition kept accepting resumes

**Found by** an independent tester (a model), on real processes with a zone cut off.

**Symptom.** From 10 s into the partition, the old owner answered resumes with `joined`. A member with media got no roster change and no chat, a connected member was timed out
by the new owner, and a member whose removal had been confirmed got back in. The redirection in the first 10 s was a fatal `unavailable` without `retryAfterMs`, which the protocol defines as "do not retry".

**Cause.** The old owner is never told of the takeover. It sent its clients away only for 10 s after one of them had stopped sending, and never in a room without media.

**Options.**

| Option | Verdict |
|---|---|
| Confirm each resume by a write | No resume would work while the store is down |
| Require an answer from every standby | The same, once one standby hangs during the outage |
| Put the epoch in the resume token | Misses a client that never reached the new owner, such as the removed one |
| Redirect without the limit of 10 s | One closed laptop would end all signalling of a room during a store outage with a hung zone |
| **Serve while one of several proofs holds** | Chosen; docs/failover.md lists them |

A resume also waits while a standby's latest reply is over 350 ms old, until that standby answers, counts as failed, or a write commits. That covers an owner that wakes from a pause.
The new owner confirms a removal no sooner than 3 s after a takeover from a silent node, because the old one needs up to 2.3 s to notice a silent gateway.

The first version still confirmed a replaced member's repeated join 0.9 s into a partition, in a tester's run of random faults: the clients had moved, but a worker needs 700 ms to notice that, so they counted as proof.
While a lost standby's grant can still be used, and neither the store nor a majority has answered since, a resume therefore waits 1 s, or up to 2.3 s among many gateways, before that evidence is read.

**Cost.** In a room without media, resumes are refused while the store is down, a gateway is silent and the owner reaches at most half of the zones. Nothing distinguishes that from a partition.
The opposite choice was made for a partition that resets connections: it looks like processes that have exited, so only the departure of two or more media clients reveals it.

**Tests.** `TestSupersededOwnerServesNobody`, `TestSupersededOwnerConfirmsNoResumeAtStartOfPartition`, `TestOwnerThatWakesConfirmsNoResumeOfRemovedMember` and, for the other side, `TestMembersResumeWithoutStoreWhileOneZoneHangs`, in `internal/sfu/control`.
