# The meeting page kept a resumed idle screen hidden

**Found by** an independent tester (a model). A presenter with an idle screen had a 2 s outage, and the viewer's gateway stalled for 1.8 s.
In 3 of 6 rounds the tile still said "Waiting for their video" after `trackResumed`, although its element had the picture.

**Cause.** The tile kept its own copy of the pause reason until a frame was presented after `trackResumed`.
With a late `slots` message, the screen's last frame had been presented before it.

**Fix.** The copy is removed, and the tile shows the track's `pauseReason`. The screen then stayed hidden in 0 of 3 rounds.
The copy did not keep other members out of a tile: [the SDK does](wrong-member-in-tile.md).

**Rejected on paper.** Counting frames from the start of the pause fails in the same way if the pause's `slots` message is late too.

**Cost.** If `slots` precedes the keyframe, a resumed tile shows its own last picture until that keyframe is decoded.

**Test.** `test/web/meeting-resumed-screen.test.js`.
