# The report blamed a round trip of 450 ms on "tile start"

**Found by** an independent tester (a model). No frame could meet the deadline, so the tile never played.

**Cause.** No cause covered the path's length.

**Fix.** The cause `distance` applies once propagation takes 90% of the deadline.

**Test.** `TestPathBeyondTheDeadlineIsTheCauseOfItsStallAndLoss`.
