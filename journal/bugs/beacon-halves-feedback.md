# A late viewer of a still tab never reached the full size

**Found by** a rerun of an independent tester's script (a model), as a regression of the beacon in the JavaScript SDK.

**How it showed.** In Chromium, 7 of 28 late viewers of a still 1080p tab were still at 540p after 12 s, with nothing lost. Meanwhile the presenter encoded a keyframe every 1 to 2 s that the node had not requested.

**Cause.** A sender with clean links got transport feedback at every fifth tick if its downlink had bytes in flight, and otherwise at every second.
A presenter who receives only the beacon, over a short round trip, has bytes in flight at exactly the even ticks. Only every tenth tick met its condition, so the interval was 500 ms.

That exceeds Chromium's congestion window of about 350 ms, and a screen's keyframes are paced for longer. Its log showed the encoder's target falling until the upper layer was off.
The rest of that layer's keyframe never left. At the next feedback the layer restarted with another keyframe.

**Fix.** Every fifth tick sends feedback, whatever is in flight. All of 48 late viewers then had the full size within 4.7 s. Half of them had a presenter with a round trip of 80 ms who also received audio.

**Cost.** A sender that receives nothing, not even a beacon, gets 12 feedback packets a second instead of 10.

**Test.** `TestSenderThatReceivesOnlyBeaconsGetsFeedbackEvery250Milliseconds`.
