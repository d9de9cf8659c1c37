# No recording started while one of the recorder's gateways was cut off

**Found by** an independent tester (a model).

**Symptom.** 8 of 8 starts failed beside a healthy gateway and an idle recorder.

**Cause.** A gateway that reached no node answered with an empty list, and the recorder changed its gateway only after an error.

**Fix.** Such a gateway answers `unavailable`. The recorder polls each of its gateways on its own, since one may also lack only the room's node.

**Tests.** `TestEveryGatewayIsPolled` in `internal/recording`.
