# Commands bypassed an identity's rate limit

**Found by** an independent tester (a model).

**Symptom.** A host that resumed five times a second ran 98 commands a second. After 10 minutes a node needed 1.3 GB.

**Cause.** Only the connection was charged.

**Fix.** The owner charges the identity: the message's units, and 5 commands a second.

**Tests.** `TestConnectionsOfAnIdentityShareTheCommandLimit`.
