# A recorder exited if it got a new token key before the gateways did

**Found by** an independent tester (a model), as a lead.

**Cause.** The recorder reads its keys for each poll, and took one `invalid-token` from any gateway for final. It then took no further recording, and `record ROOM` did not continue its own.

**Fix.** A refusal is final only if every gateway gives it, and the token has expired or no gateway has ever accepted one. Otherwise the recorder logs it and keeps polling. While every gateway refuses it, a start fails with `no-recorder`.

**Test.** `TestRecorderExitsOnlyIfEveryGatewayRefusesItsTokenForGood` in `internal/recording`.
