# A call record gave 0 for two figures that it had not measured

**Found by** a review (a model) of each field of the summary.

**Symptom.** A member that never reached the new owner, or was silent before the failure, had `failoverGapMs` 0 and "another took the call over after 0.0 s". Firefox's `cpuLimited` was always 0.

**Cause.** The gap is added at the client's nomination, and nothing recorded that this was missing. Firefox has no `qualityLimitationReason`.

**Fix.** The record counts the measured gaps, and the figure is `null` unless each takeover has one. The SDK sends `cpuUnmeasured` until it has seen that statistic. Earlier SDKs still yield 0.

**Tests.** `TestFailoverGapIsNilUntilItIsMeasured` and `TestCPULimitedIsNilUnlessTheClientHasMeasuredIt` in `internal/cluster/calls`, and `test/web/playback-reporter.test.js`.
