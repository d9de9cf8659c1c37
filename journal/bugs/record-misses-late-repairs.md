# A call record missed frames that were repaired late

**Found by** comparing records with emulated links.

**Symptom.** On a distant, lossy link `videoStall` read up to 49% too low.

**Cause.** A frame counted as played once it was sent in time.

**Fix.** A NACK after a frame's deadline counts as a stall. Frames are also judged as they leave, and not at the next sample. The figure is still about 15% too low there, and up to 0.5 points too high on milder links. [The journal](../call-record-accuracy.md) has the attempts.

**Tests.** `TestRecordedStallIncludesFramesThatAreRepairedLate` and `TestRecordedStallOmitsFramesThatLeaveJustInTime` in `internal/testbed/sim`.
