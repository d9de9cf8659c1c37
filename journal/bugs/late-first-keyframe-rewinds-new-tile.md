# A new tile went back by one frame in a surge of joins

**Found by** a developer (a model), once, in `load` with 540 joins in a second.

**How it showed.** A tile showed two frames of a new camera's middle layer, and then the lowest layer's first keyframe, which is 33 ms older.

**Cause,** from reading and a unit test, since the run did not repeat. It is the limit of [an earlier fix](queued-reports-misorder-keyframes.md). Before any report, a layer is dated by its fastest arrival. Both first keyframes were late, and only the middle layer had a second frame to correct its clock. So the cached keyframe seemed no older than that frame.

**Fix.** A cached keyframe without a report is refused if the pairing shows it to be older, and it arrived no later than a keyframe that precedes the sent frame in that frame's layer.

**Cost.** None measured: 4,000 seeds of the earlier fix's sweep have the same gaps and first pictures.

**Test.** `TestCachedKeyframeWithoutAReportIsOlderThanTheNextFrameOfAnUpperLayer`.
