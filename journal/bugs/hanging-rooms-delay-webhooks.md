# Hundreds of hanging rooms delayed a healthy room's webhooks

**Found by** an independent tester (a model): 43 s late, beside 300 rooms for which the receiver hung.

**Cause.** All rooms shared one queue for 8 permits. A hanging request holds one for 250 ms, so a node started 32 a second, and each event of the healthy room queued behind all of them.

**Fix.** A room whose latest request took 250 ms is slow, and slow rooms share 8 permits of their own. Any other room waits at most 1 s for a permit, which covers the first attempts of rooms that are not yet known to be slow.
Separating only retries was rejected, because a receiver can be slow and succeed.

**Cost.** When many rooms start to hang, or events outrun the receiver, it can get one request from each room at once. Slow rooms then stay within 160.

**Test.** `TestManyHangingRoomsDoNotDelayHealthyRoom`.
