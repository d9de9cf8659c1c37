# A blocked video stayed paused while `canPlayAudio` was true

**Found** as a lead in review (by a model), and reproduced by a developer (a model) in Firefox with `media.autoplay.default=5` and `media.autoplay.blocking_policy=1`. A camera published after `startAudio()` stayed paused, and the page had no reason to ask for another click.

**Cause.** That policy needs a gesture for each element, and the SDK discarded a video's `NotAllowedError`.

**Fix.** That error turns `canPlayAudio` false. In the same case, the next `startAudio()` played the video.

**Remaining, by reading.** A second element that is attached to a playing track relies on `autoplay`, whose refusal raises no error. `startAudio()` plays it.

**Test.** `test/web/autoplay.test.js`; it failed before the fix.
