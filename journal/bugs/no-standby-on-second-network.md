# After Chromium moved to its second network, it reached no standby again

**Found by** an independent tester (a model), in the [fix of that move](recovery-from-own-outage.md). The owner restarted ICE every 15 s, and its failure cost a rejoin and 1.4 to 1.6 s of audio.

**Cause.** The SDK had added the owner's candidates above every priority of an offer. Chromium compares priority before generation, so that pair pruned the pairs of every later ICE restart.

**Fix.** After such an addition the SDK raises every later candidate by the span of the offer's priorities, which keeps their order. The gap at the owner's failure is 0.2 s, with no rejoin.

**Cost.** None measured. The session still has no standby between the move and the next ICE restart, which needs signalling.

**Test.** "the selection of a standby on another network" in test/web/media-supervisor.test.js checks the priorities. Chromium's reaction needs network namespaces, and was checked with the tester's script only.
