# A sender's data backlog delayed its unmute by 18 to 33 s

**Found by** an independent tester (a model).

**How it showed.** A host queued 3.2 MB on an uplink of 300 kbps, and then unmuted and ran a command.

**Cause.** Both SDKs paced data only by the gateway's rate limit, so the excess waited in the socket, ahead of every other request.

**Fix.** A message waits while 24 KiB have no echo. That also bounds what each `joined` repeats. The cost is a lower rate for a backlog beyond a round trip of about 300 ms.

**Test.** `TestBacklogWaitsForEchoesSoThatOtherRequestsPassIt`, and its counterpart in `test/web/membership.test.js`.
