# A tile's sharp stream returned 3.3 s after a crash

**Found by** CI: "continue after SIGKILL of the owner" in `call.test.js` failed on a quiet machine. It matches the untraced gap of 3,251 ms in [the test review](../test-review.md).

**How it showed.** The owner is killed just after a slow downlink has recovered. The fallback picture returned within 150 ms. With nine copies of the test at once, the video slot's gap was 3.3 s in 7 of 82 runs. In the two that were read, the browser got no sharp packet for about 3 s, and sent no keyframe request.

**Cause.** A tile that falls back stays so for `sharpRestTime`, 3 s, against flicker. That also applied when the new owner paused a sharp stream before its first picture, probably because the inherited estimate was from before the recovery.

**Fix.** A tile that still awaits its first sharp keyframe after a takeover does not rest. The gap was then at most 573 ms in 52 runs.

**Test.** Only that browser test. Three attempts in virtual time did not separate the old rule from the new.

**What remains.** One of them showed another way to 3.2 s, with and without the fix: the downlink falls to 100 kbps for 0.3 to 0.9 s at the takeover of both the sender and the receiver. Neither the rest nor the upgrade backoff causes that. In three traces the sharp stream's keyframe arrived in the collapse and was dropped. The tile had its target again by 0.7 s, and then waited until 3.2 s for a keyframe, which fits the limit of 3 requests in 3 s.
It shows its fallback stream meanwhile. Only a fourth request, or a replay of sharp frames that are older than the shown picture, would end that wait.
