# A stopped tile of an idle screen never restarted

**Found by** an independent tester (a model), as a regression of the fix for rewinds. After an outage of 2.5 s, or 2 s without a slot, the viewer kept the old slide or got nothing.

**Cause.** The cached chain starts with a keyframe that the tile had already passed, so its replay counted as a rewind. An idle source may answer no keyframe request.

**Fix.** A stopped tile that has waited for an idle screen gets the chain all the same. It ends at the present picture, and a wrong slide for good is worse than a quick pass through earlier ones.
A snapshot is not exempt, because it would leave the old keyframe on the screen.

**Cost.** That tile briefly repeats earlier pictures.

**Test.** `TestIdleScreenShowsItsLastPictureAfterAnOutage`.

**Open.** The same tester found that a tile stays paused after congestion, that a chain over 96 KB leaves a late viewer nothing, and that a camera's keyframe
of 130 KB on 3 Mbps misses the wait of 350 ms and blocks every upgrade. The last is a regression too; a longer wait would add stall, and has not been measured.
