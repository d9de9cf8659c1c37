# A viewer stayed on a low layer for good after its sender's loss

**Found by** an independent tester (a model), in 3 of 10 senders after outages of 8 and 20 s. The node received every layer, and `GET quality` blamed the sender.

**Cause.** An upper layer that waits for a repair counts as unavailable, and its tiles leave it by a keyframe. If that keyframe's upper layer also lost a packet for good, the layer waited forever: no tile wanted it, so none requested another.
A first reproduction dropped every frame's last packet, and recovered, because that much loss stops the layer at its sender. The bug needs a loss of only a few packets.

**Fix.** A complete base frame that is over 4 s ahead of its layer marks the layer as broken. Tiles can then choose it again, and request its keyframe.

**Test.** `TestUpperLayerReturnsAfterALossThatIsNeverRepaired`.
