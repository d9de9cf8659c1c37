# A Go presenter's upper screen layer stops and restarts repeatedly (open)

**Found by** an independent tester (a model). It is a regression: commit 7f5a4ee mostly stays on the lower layer on such a link, and showed it in none of 29 runs.

**How it showed.** A Go sender shares a screen without a camera, on a steady uplink of 1.5 to 1.7 Mbps. Its viewer gets 21 to 36 keyframes in 10 s, at about half the bitrate, and at times a stall of 0.3 to 1.3 s. It then recovers.
That hit 5 of 24 viewers with the default layers and a queue of 60 ms, and 5 of 12 with layers of 600 and 2,500 kbps and a queue of 300 ms. With a queue of 2 s, it hit 0 of 24. Browsers were not tried.

**Cause.** The sender's side was logged, and the node's only read. The upper layer starts, typically by `pollScreenTrial`, and overflows the link's queue. The reported loss makes the sender keep FEC for 10 s, so its media share falls to 46%.
While a queue drains, the REMB halves, and `allocateLayers` stops the upper layer. The REMB then doubles, and the layer restarts with a key picture, which builds the next queue.
The node's cap of 600 kbps makes the layer's minimum and restart bitrates equal, so there is no hysteresis.

**Fix.** None was tried, for lack of time.

**Test.** `TestUpperScreenLayerDoesNotRestartRepeatedlyOnASteadyUplink` is the expected failure, with 49 and 39 key pictures in 35 s. It passes with a queue of 2 s, and without FEC.
Its link rates come from a sweep, since only some rates show the bug.
