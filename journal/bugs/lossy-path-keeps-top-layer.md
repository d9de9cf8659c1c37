# A tile without a fallback stream stayed at 720p while it stalled

**Found by** a sweep of 11 kinds of uplink against 4 kinds of client in `sim`.

**How it showed.** On fast links with 15 to 25% loss, such a tile stalled for 18 to 20% of the time. With a fallback stream it stalled for under 1%.

**Cause.** Only the estimate lowered a tile's layer, and random loss does not lower the estimate. A base frame of 720p has about 13 packets, so most needed a repair on each link.

**Fix.** The node counts the base frames that it queues or repairs over 60 ms too late, outside collapses. If a layer stalls more often than every 4 s, the tile leaves it for 30 s, doubling to 4 minutes. The sender then stops that layer unless another tile needs it, and has room for FEC.

**Cost.** The stall falls from 21 to 5%, and the quality from 47 to 30%. Tiles that stall for under about 6% keep their layer. [weak-uplinks.md](../weak-uplinks.md) has the alternatives.

**Test.** `TestTileWithoutFallbackLeavesALayerThatLossMakesLate`.
