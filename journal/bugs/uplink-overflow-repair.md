# A collapsed uplink spent seconds on useless retransmissions

**Found by** `TestLargeLayerOnASwingingUplinkRarelyStalls`, and by traces of presenters.

**How it showed.** A Go camera with one layer of 4 Mbps stalled for 31% of the time on an uplink that alternates between 5 Mbps and 300 kbps. A presenter that joined on 400 kbps sent no picture for up to 2 s.

**Cause.** The node requested every packet that the link's queue had dropped. Retransmissions precede new frames in a sender's pacer, so they took the link for 1.5 to 3 s. The keyframe that made them useless waited behind them.

**Fix.** If a camera's stream costs more than the estimate, and its missing packets need over 250 ms, the node requests a keyframe instead. It does so at most every 2 s, and not while a large keyframe arrives. Behind a queue, it also stops requesting any stream's packets that precede an arriving keyframe.

**Result.** That camera stalls for 5.5%. [weak-uplinks.md](../weak-uplinks.md) has the other figures, and why the first test still fails.

**Tests.** `TestLargeLayerResumesWithAKeyframeAfterEachCollapse`, `TestCongestedUplinkIsNotAskedForPacketsBeforeAnArrivingKeyframe`.
