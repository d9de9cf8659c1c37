# A change of gateways beside a crash made ends answer 503 for 24 hours

**Found by** an independent tester (a model), with real processes. A gateway exited between two nodes' crashes, or one started just after a standby's crash.

**Cause.** [An earlier fix](earlier-gateway-reset-taken-for-exit.md) compared digests of two nodes' gateways. A difference does not say which node had which gateway, or when.

**Fix.** A heartbeat reply has the list itself, if the sender's digest is outdated. A gateway that exited earlier counts only if it is in the list of a node that has just been lost.
That needs no memory of the exit, so it also fixes the false confirmation after a reset of over 10 minutes earlier. It applies to a lost owner too, which had the same bug at any age over 4.5 s.
The record names only those gateways, so an unrelated exit no longer prolongs it.

**Cost.** A digest in each heartbeat. A node of 7f5a4ee sends no list, so beside it an earlier reset is taken for an exit.

**Tests.** `gateway_digest_test.go`, `TestEndIsUnavailableBesideARivalWhoseGatewaySeemedToExitLongAgo` and `TestEndIsUnavailableBesideAnOwnerWhoseGatewaySeemedToExitEarlier`. The testers' scripts pass.
