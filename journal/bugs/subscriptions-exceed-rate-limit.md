# Subscriptions exceeded the rate limit

**Found by** a reviewer (a model) of the change to 256 tiles. With 256 visible tiles and one that kept changing its size, the gateway closed the connection of Chromium three times in 8 s with `rate-limited`.

**Cause.** The JavaScript SDK sent a subscription up to every 30 ms. One of 256 tiles costs 6 of the 50 units a second, and even small ones exceed what a data backlog leaves.

**Fix.** Subscriptions are paced at 6 units a second after a burst of 30, and a waiting one is superseded.

**Cost.** After that burst, a layout change waits up to 170 ms with under 40 tiles, and about 1 s with 256.

**Test.** `test/web/subscriber.test.js`; both cases failed before the fix.
