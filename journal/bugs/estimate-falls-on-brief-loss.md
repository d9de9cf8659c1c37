# A 150 ms outage or 14% random loss cut the estimate to a sixth

**Found by** an independent tester (a model).

**How it showed.** Estimates of 17 Mbps fell to about 3 Mbps on links whose capacity had not changed.

**Cause.** The test for a policer compared the loss with the learned background. At a high packet rate, any rise passed it, and was then never learned.

**Fix.** The longest run of losses in a window counts as an outage, since a policer causes many runs. Loss must also exceed 15% by three standard deviations, unless the link has shown a policer in the last 8 s.

**Cost.** Stall in `sim scenarios/difficult-links.yaml`, on a steady and on a varying policer: 3.6 and 11.4% before, 3.5 and 11.7% after. Without the exception for a known policer it was 5.7 and 13.8%. Random loss that rises within 8 s of a policer can still lower the estimate.

**Tests.** `TestShortOutagesAndRisingRandomLossDoNotLowerEstimate`.
