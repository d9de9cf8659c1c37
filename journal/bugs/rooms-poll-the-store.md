# Silent gateways made every room poll the store

**Found by** a review (a model).

**Symptom.** While no gateway was heard, or a standby was silent, each room read five keys in a transaction of its own, four times a second. 300 rooms on three nodes made 1,237 transactions with 6,037 keys a second.

**Cause.** Each section renewed the proof of its roster with `ReadHeader`, which also reads three floors, and the guard adds the generation.

**Fix.** A node's sections share one round of reads, with one key for each room. The same case takes 12 transactions with 1,212 keys. See [bounded-work.md](../bounded-work.md).

**Test.** `TestRoomsShareTheirStoreReadsWhileGatewaysAreSilent`.
