# On a slow link, quiet microphones took a fifth of the audio of a talker

**Found by** an independent tester (a model).

**How it showed.** After a fall to 160 kbps, three sources stayed forwarded, and each lost about 20% of its frames.

**Cause.** The number of audio slots was applied only when a source took one.

**Fix.** Each frame checks that the sources of higher priority leave room for it. The threshold is above that for taking a slot, so that a source does not come and go.

**Cost.** None above 192 kbps.

**Tests.** `TestLinkThatSlowsDownKeepsAllOfTheLoudestSource`.
