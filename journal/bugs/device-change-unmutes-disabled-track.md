# A change of device made a muted microphone audible

**Found by** an independent tester (a model). An application muted the microphone with `track.enabled = false`, as push-to-talk does, and then chose another device. The others heard the member.

**Cause.** The SDK passed `enabled` on to the new track only when it replaced an unplugged device.

**Fix.** Every track that the SDK opens in place of another inherits it.

**Test.** "a change of device keeps a mute by the application" in `test/web/local-sources.test.js`.
