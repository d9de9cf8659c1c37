# Data messages waited 32 s for a node of commit 7f5a4ee

**Found by** an independent tester (a model). Two of three nodes were upgraded, and all three were killed and restarted. In 18 of 18 rooms the next echo took 32 s.

**Cause.** A new owner asks each earlier holder for its log, and a backfill asks every node. A node of that commit answers heartbeats and ignores those requests, so both waited for their timeout.

**Fix.** Neither waits for a process whose registry record is that of an older program, once it has answered a later heartbeat. Its log counts as unavailable, so `dataGap` follows as before.

**Limit.** A node sends heartbeats only to its peers. In a large cluster it still waits 30 s for any other older node.

**Cost.** Messages that only an older node holds are reported by `dataGap` sooner. That node never sent them.

**Tests.** `data_older_nodes_test.go` in `internal/sfu/control`. In the tester's script, 0 of 1,343 echoes now take over 10 s.
