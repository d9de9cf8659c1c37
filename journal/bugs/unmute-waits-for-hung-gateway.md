# A member who unmuted behind a hung gateway was inaudible for seconds

**Found by** an independent tester (a model). A zone with the owner and the member's gateway hung, and the member unmuted 300 ms later. Listeners lost up to 6.4 s of speech, and nobody rejoined.

**Cause.** A node discards a source until it has the `update`. Media still arrived, so the SDK did not probe its gateway, and replaced it only after 3 s of silence.

**Fix.** Both SDKs ping the gateway for up to 3 s while such an update has no `ack`. They dial a further one when a ping has waited as long as the last connection took to attach, between 300 and 700 ms.
The `ack` cannot be the test, since it waits for the store. With that alone, 2 of 7 listeners still lost 1.39 s, probably because the next dial reached the hung gateway again. The Go SDK now repeats an unanswered dial as quickly.
All 9 listeners then lost 0.7 s or less. The JavaScript change ran only in unit tests.

**Limits.** The listener's watermark still does not cover this speech. It can be missing for over 1 s, with no rejoin, on a slow signalling path or when a browser's only URL leads to the hung gateway again.

**Cost.** A ping for each update that takes over 50 ms, and a needless resume if its reply is late.

**Tests.** `internal/sdk/update_delivery_test.go` and `test/web/gateway-probe.test.js`.
