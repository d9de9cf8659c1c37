# A muted microphone stayed listed as on during an upgrade

**Found by** an independent tester (a model), with the present JavaScript SDK and a node of 7f5a4ee: 3 of 3 mutes that crossed a toggle of the camera. Nothing was heard.

**Cause.** That node ignores `requestVersions`, and commits the crossing update with the microphone on. Both SDKs obeyed the mute, and never corrected a roster entry that showed a source as on.

**Fix.** Once its roster includes every update, an SDK whose entry shows a source as on that is off sends its state again.
An update at every mute was rejected, since a present node does not need it.

**Cost.** One more update in that case. The entry is wrong for its round trip.

**Tests.** `TestMutedSourceThatANodeCommitsAsOnIsAnnouncedAsOff` in `internal/sdk`, and "a muted source that a node commits as on" in `test/web/local-sources.test.js`.
