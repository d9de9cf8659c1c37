# An older gateway's join with a new token was refused after a removal

**Found by** an independent tester (a model), in a cluster with one gateway of commit 7f5a4ee.

**Symptom.** A token that was minted after the removal got a fatal `invalid-token` there.

**Cause.** That gateway does not send the token's times, which the owner took for a token without `iat`.

**Fix.** Every token has an expiry, so its absence identifies such a gateway. The owner answers `unavailable`, and the SDKs try the next gateway. Admitting the join would let a revoked token in.

**Cost.** The identity cannot return until it reaches an upgraded gateway. The changelog says so.

**Test.** `TestReadmissionAtEarlierGatewayIsRetryable` in `internal/gateway`.
