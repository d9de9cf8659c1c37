# A first sender report that had queued let an older keyframe through

**Found by** the rewind check of a0b6490 ([fallback-layer.md](../fallback-layer.md#no-rewind)). A unit test showed the same cause in the product's [guard against rewinds](picture-rewinds.md).

**Cause.** A stream's first report sets its clock offset. If it had waited 90 ms, every later capture time was 90 ms too high, so an older keyframe looked newer than the frame sent before the report.

**Fix.** A frame from before the first report is dated again by that report, so both sides of the comparison have the same error.

**Cost.** None known.

**Test.** `TestKeyframeAfterQueuedFirstReportsIsOlderThanFrameBeforeThem`.
