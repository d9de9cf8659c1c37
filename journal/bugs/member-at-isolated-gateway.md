# A member at an isolated gateway was timed out

**Found by** an independent tester (a model).

**Symptom.** A member without media kept resuming at a gateway that reached no node, and was removed after 30 s.

**Cause.** The owner cannot learn of those resumes.

**Fix.** The timeout does not run for a member without media whose connection was open at a gateway when that fell silent. It runs again once a gateway reports a resume, or after 10 minutes.
[A later fix](member-at-exited-gateway.md) extends that to a gateway whose connections close.

**Cost.** Such a member who really vanishes stays listed for up to 10 minutes more.

**Tests.** `TestMemberWhoReachesOnlyIsolatedGatewayIsKept` and `TestMemberWhoVanishesBesideASilentGatewayIsRemoved` in `internal/sfu/control`.
