# A recording absorbed a lost packet without a gap

**Found by** an independent tester (a model): one of 47 packets that were lost on the recorder's link was in no gap.

**Cause.** A file may lag behind the capture times by up to 35 ms. With a lag of 5 ms or more, the packet after a loss was close enough to continue the file, so no silence was written, and only a silence became a gap.

**Fix.** If sequence numbers are skipped and no silence is written, the skipped capture times are listed. The file is unchanged.

**Test.** `TestLostPacketIsAGapWhileTheFileLagsBehindTheClock`, which failed for every lag from 5 to 35 ms. The tester's run was not repeated.
