# A sender's upper layers restart periodically behind a policer (open)

**Found by** a developer (a model), in a sweep in virtual time. Real processes, browsers and commit 7f5a4ee were not tried.

**How it showed.** A camera's uplink is policed at 500 to 770 kbps, and has no queue. Its upper layers start and stop within a second, every 9 s, which costs 25 to 56 key pictures a minute.
A screen with layers of 600 and 2,500 kbps does likewise at 600 to 1,300 kbps.

**Cause.** After a policer's drops, the node's estimate is held for at most 8 s. The next probe passes on the policer's burst allowance, and so do the first frames of each restarted layer, so the estimate rises to about 4 Mbps.

**Fix.** None was tried. A longer backoff would change the estimator of every uplink and downlink, and delay the recovery of each link that was once taken for policed.

**Test.** `TestUpperCameraLayersDoNotRestartRepeatedlyBehindAPolicer` is the expected failure, with 42 key pictures in a minute.
