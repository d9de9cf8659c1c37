# A lossy route that lengthened in two steps stopped all cameras for 26 s

**Found by** an independent tester (a model), on processes.

**How it showed.** The delay between two regions rose by 20 ms, and 2 s later by 40 ms more, with 15% of random loss. Clients without a fallback stream had no picture for 26 s.

**Cause.** The relay compared the delay with the lowest raised one, which stayed that of the first step. It withheld the lowest layers until its base delay expired.

**Fix.** [A route is a delay that withholding does not lower](../relay-congestion.md#a-queue-is-what-drains).

**Test.** `TestVideoReturnsAfterALossyRouteLengthensInTwoSteps` in `internal/media/forwarder`.
