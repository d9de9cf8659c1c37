# A recorder with a hung disk counted as alive

**Found by** an independent tester (a model), in 3 of 3 runs. The file system was frozen for 20 s, and the recorder then killed. 19 s of speech were in no file and no gap. The members saw a healthy recording, and a spare recorder stayed idle.

**Cause.** The SDK acknowledged media and statuses while the writer was blocked, and the successor's gap started at the latest such sign.

**Fix.** The gap starts at what the disk is known to have. Each `applied` of a recorder has `writeDelayMs`, by which the owner dates it back. Acknowledged media no longer proves anything about the disk. Beyond 10 s of delay, the recorder counts as one without media: members see that, and another may replace it.

**Rejected.** A recorder that leaves at once when its disk stalls needs no protocol, but loses media in a stall that its queue now covers.

**Cost.** If a recorder crashes after a time without signalling, its successor lists that time too, unless it can read the predecessor's manifest.

**Tests.** `TestRecorderWithAHungDiskIsReplacedFromItsLastWrite`, `TestFailedSyncIsAGapAndDelaysTheWrites`.
