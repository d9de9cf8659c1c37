# Delay spikes on a fast link paused a tile that had the fallback stream

**Found by** `TestVideoPlaysThroughDelaySpikesOfAFastLink`, after an unrelated change had shifted its random draws. It failed on 1 of 60 seeds.

**Cause.** An external delay is recognized from the spacing of at least six waiting packets. The predictive estimator shortens that run at each sign of a collapse, and a growing delay gives such a sign in every report. So the test never had six packets, and the estimate stayed at its floor.

**Fix.** The spacing test counts all waiting packets. No seed of 150 fails, and four runs of `peak.yaml --scale 0.15` keep their figures.
