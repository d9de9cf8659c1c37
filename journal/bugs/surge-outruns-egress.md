# A surge outran admission by egress

**Found by** an independent tester (a model). 300 joins in 1 s were admitted where two surviving nodes carry 200.

**Cause.** Capacity followed measured egress alone, and a newcomer's media starts seconds after its admission.

**Fix.** Participants that were admitted or reserved in about the last 4 s count with 2 Mbps each, when a new room is admitted. The measurement then replaces that figure.
A constant 2 Mbps for everyone was rejected, because it would refuse audio calls for good. Counting only present members is too late, since a room's first member reserves the rest.

**A regression.** On nodes of 20 Mbps that refused the second room, which `TestTakeoverOnCappedNodeGetsItsEgressShare` showed. The forecast applies from 33 such participants.

**Cost.** With `sfu.max_egress_mbps`, a part of a surge of audio calls is refused, and admitted at a retry: all 300 within 8 s in the test. Calls that need more than 2 Mbps each can still be admitted beyond the limit, and then share it.

**Tests.** `TestSurgeIsAdmittedWithinEgressCapacity` and `TestRetriesOfASurgeFollowItsMeasuredEgress`.
