# A silent section kept a removal at 202 after the client's acknowledgement

**Found by** an independent tester (a model).

**Symptom.** It was a lead from a region's partition. It repeated in virtual time with a section that lacked the store.

**Cause.** Only the section's answer counted. The section also often never reported that it had settled.

**Fix.** After 500 ms the clients' acknowledgements count too. See [room-mutes.md](../room-mutes.md).

**Tests.** `TestClientsAcknowledgementEnforcesARestrictionInASilentSection`.
