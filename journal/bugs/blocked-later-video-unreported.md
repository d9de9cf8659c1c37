# A blocked video stayed paused while `canPlayAudio` was true

**Found** as a lead in review (by a model), and reproduced by a developer (a model) in Firefox with `media.autoplay.default=5` and `media.autoplay.blocking_policy=1`. A camera published after `startAudio()` stayed paused, and the page had no reason to ask for another click.

**Cause.** That policy needs a gesture for each element, and the SDK discarded a video's `NotAllowedError`.

**Fix.** That error turns `canPlayAudio` false. In the same case, the next `startAudio()` played the video.

**Later.** A second element of a playing track had the same defect: see [element-removed-before-first-frame.md](element-removed-before-first-frame.md).

**Cost.** A page can now ask for a click that only its video needs.

**Test.** `test/web/autoplay.test.js`; it failed before the fix.
