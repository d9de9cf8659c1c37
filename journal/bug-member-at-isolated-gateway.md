# A member at an isolated gateway was timed out

**Found by** an independent tester (a model).

**Symptom.** A member without media kept resuming at a gateway that reached no node, and was removed after 30 s.

**Cause.** The owner cannot learn of those resumes.

**Fix.** The timeout does not run for a member without media whose connection was open at a gateway when that fell silent. It runs again once a gateway reports a resume, or after 10 minutes.
A gateway whose connections close counts as exited, since every crash would otherwise keep its vanished members listed.

**Cost.** Such a member who really vanishes stays listed for up to 10 minutes more. One whose gateway is cut off by resets is still timed out.

**Tests.** `TestMemberWhoReachesOnlyIsolatedGatewayIsKept` and `TestMemberWhoVanishesBesideASilentGatewayIsRemoved` in `internal/sfu/control`.
