# A tile stayed paused after a failover, and the client did not rejoin

**Found by** the search, once the checker was [strict again](../checks-after-watermarks.md): 2 of 600 extended schedules from seed 91000000.
A screen played again, but the message that ends its pause waited for a gateway. The application showed it as paused for 3.4 and 5.2 s without a rejoin.

**Cause.** Both SDKs raised the video watermark by decoded frames, whatever `slots` had last said.

**Fix.** The frames of a tile that is listed as paused count only until the gateway was last heard.

**Cost.** A client restarts ICE if such a tile plays while its gateway is silent for 2 to 3 s, even with no fault of a node.

**Later change.** Since commit 66db636, [no frame counts during a listed pause](offline-sender-costs-a-rejoin.md). Such a tile causes a rejoin within 2.95 s even if the gateway is heard.
The message that ends a pause can wait behind data messages: with 900 kbps of them on a swinging link, a viewer rejoined 8.9 times in 120 s instead of 4.1.

**Tests.** `end-of-pause-waits-*.yaml` in `TestPastFindingsStayFixed`, and "a tile that plays while it is listed as paused" in `rejoin-deadline.test.js`.
