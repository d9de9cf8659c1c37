# A sender's upper layers restart periodically behind a policer (open)

**Found by** a developer (a model), in a sweep in virtual time. Real processes, browsers and commit 7f5a4ee were not tried.

**How it showed.** A camera's uplink is policed at 500 to 770 kbps, and has no queue. Its upper layers start and stop within a second, every 9 s, which costs 25 to 56 key pictures a minute.
A screen with layers of 600 and 2,500 kbps does likewise at 600 to 1,300 kbps.

**Cause.** After a policer's drops, the node's estimate is held for at most 8 s. The next probe passes on the policer's burst allowance, and so do the first frames of each restarted layer, so the estimate rises to about 4 Mbps.

**Attempt.** A layer that stopped within 3 s of its start on a policed link waited 0, 15, 30 and then 60 s for the next. In 126 runs of a camera at 400 to 2,450 kbps, the key pictures of the second minute fell from a mean of 16 to 2.6.
But when the policer was lifted, the next minute's bitrate fell from about 1,400 to 1,000 kbps. That trades one fault for another in every browser, so it was not kept.

**Test.** `TestUpperCameraLayersDoNotRestartRepeatedlyBehindAPolicer` is the expected failure, with 42 key pictures in a minute.
