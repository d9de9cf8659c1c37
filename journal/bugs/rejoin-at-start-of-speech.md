# A busy page rejoined when speech began

**Found by** an independent tester (a model): 4 of about 16 main-thread tasks of 1.5 s or more ended in an ICE restart, while a speaker alternated speech and silence.

**Cause.** The SDK extrapolates late statistics. If they were from a silence, it took speech that had begun since for lost. We reproduced that in virtual time, and did not trace the tester's run.

**Fix.** Late statistics that precede the start of the speech do not hold the audio watermark back.

**Cost.** If that speech is lost while the beacons arrive, the 900 ms count from the next statistics.

**Test.** "speech that starts while the statistics are 1.5 s late" in `test/web/rejoin-deadline.test.js`.
