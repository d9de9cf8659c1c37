# The picture of a weak sender jumped backwards

**Found by** an independent tester (a model).

**How it showed.** In Chromium a tile rewound 3.4 times a minute, by 1.6 s at the median. With a temporary counter, `sim scenarios/peak.yaml --scale 0.5 --duration 120s` showed 5,134 keyframes that were older than a picture already delivered.

**Cause.** The cached chain was replayed at a switch down, after a pause and for a renewed tile, whatever the receiver had seen. A snapshot did the same. And the keyframe of the next layer could complete after later frames of the present one.

**Fix.** A tile remembers the last picture that it sent, and a track remembers it for ended tiles. No cached keyframe older than that is sent. Frames wait for an arriving keyframe of the next layer, for up to 350 ms or 3 s for a screen; a later one is refused. The same run then showed no rewind. Before their first sender reports, two layers have no common clock. A tolerance of 100 ms for that left rewinds of one to three frames at joins; taking their simultaneous keyframes for one picture removed those. Clearing the `show_frame` bit of replayed VP8 frames was rejected untried: it changes the payload, and covers one codec. Forbidding every replay of what precedes a tile was rejected, since each join would cost each sender a keyframe.

**Cost.** In that run, with the other fixes of its commit, stall rose from 0.24 to 0.63% on good links and from 3.5 to 3.7% on weak ones. Nearly all of it is the wait for the keyframe of a weak sender, which the replay had covered with old pictures. Keyframes rose from 14.0 to 14.4 a sender minute. In `all-hands.yaml --scale 0.3 --duration 60s`, stall rose from 3.2 to 3.8%.

**Later fixes.** [A rewind through a takeover](rewind-through-takeover.md), and [a slow keyframe that blocked upgrades](slow-keyframe-blocks-upgrade.md). Another worker of a large room does not know the last picture after a rejoin.

**Tests.** `TestTileOfASenderWithASwingingUplinkNeverRewinds`, `TestSmallerOrRenewedTileDoesNotRewind`, `TestUpgradeWhoseKeyframeCompletesLateDoesNotRewind`.
