# A store member stayed a learner for over 2 minutes

**Found by** an independent tester (a model), in the final check: `blackbox -regions -section-size 4` on two saturated cores, after `wipe-store`. It took 136 s once, and 30 to 70 s in repetitions. Nothing was lost.

**Measured.** The learner received 250 MB of Raft messages in 40 s, while its log stayed at 2.8 MB. The other followers received 22 MB. Only its stream was compressed.

**Cause, inferred.** Load makes the measured round trip long enough for compression. While Raft probes the learner, each heartbeat queues another copy of the same 1 MB message, faster than the compressor drains them. A slow link between regions might act the same.

**Open.** It was found after the last change of code, so no fix was tried and it has no test.
