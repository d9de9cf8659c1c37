# Video stalls beside a screen share on a 600 kbps link (not changed)

**Found by** a developer (a model), who checked why `TestWeakLinksLowerQualityInsteadOfStalling/screen_share` passed although it is an expected failure.

**Symptom.** Its one room exceeded the stall limit of 0.5% with 20 of the seeds 0 to 23. The range was 0 to 2.3%, and the mean 1.1%. The test's own seed was among the other four.

**Cause.** Not traced, and no fix was tried.

**Test.** That case now takes the mean of eight rooms, with the same seed and limit. It fails with 1.0%.
