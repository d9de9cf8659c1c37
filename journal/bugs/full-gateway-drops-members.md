# Full gateways admitted newcomers and dropped calls

**Found by** a tester (a model) who ran two gateways with `max_connections` 10, 20 members and 30 newcomers that retried every 200 ms.

**Symptom.** After one gateway restarted, the newcomers took its connections, and 7 to 9 members were timed out.

**Cause.** The limit applied to the HTTP request, before the gateway could tell a resume from a join.

**Fix.** The limit applies to joins only. Connections without an accepted token have their own bound, at which the oldest is closed. The kernel's limit of open files
cannot be bypassed, so joins stop at three eighths of it. [The earlier entry](../admission-limits.md) has the options and the other limits; its code is in the product with this fix.

**Cost.** A gateway can exceed its limit by the members of those that failed. A refused join gets `no-capacity` over the WebSocket instead of HTTP 503.
A gateway with a low open file limit admits fewer joins than before.

**Tests.** `TestMembersGetInBeforeNewcomersAtEveryLimit` and `TestSilentConnectionsDisplaceNoMember` in `internal/gateway`, which replace the driver's test of HTTP 503, and
`TestConnectionLimitLeavesOpenFilesForTheMembersOfAFailedGateway`.

Another tester (a model) found that these refusals raised no alert. The gateway counts them, and also the refusals for capacity that it relays from an owner.
