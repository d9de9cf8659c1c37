# A stopped tile of an idle screen never restarted

**Found by** an independent tester (a model), as a regression of the fix for rewinds. After an outage of 2.5 s, or 2 s without a slot, the viewer kept the old slide or got nothing.

**Cause.** The cached chain starts with a keyframe that the tile had already passed, so its replay counted as a rewind. An idle source may answer no keyframe request.

**Fix.** A stopped tile that has waited for an idle screen gets the chain all the same. It ends at the present picture, and a wrong slide for good is worse than a quick pass through earlier ones.
A snapshot is not exempt, because it would leave the old keyframe on the screen.

**Cost.** That tile briefly repeats earlier pictures.

**Test.** `TestIdleScreenShowsItsLastPictureAfterAnOutage`.

**Later fixes.** The same tester found that [a long chain was dropped](idle-screen-loses-its-chain.md), and that [a slow keyframe blocked upgrades](slow-keyframe-blocks-upgrade.md).
