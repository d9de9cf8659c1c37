# After a partition had healed, the store stayed down for as long again

**Found by** an independent tester (a model), in 5 of 5 runs, also at 0ebace08. Joins waited 26 s after a cut of 30 s between all members, and 51 s after one of 58 s. A follower that had been cut off alone was of no use for as long, so a crash of the leader then cost 22 s.

**Cause.** The Raft streams outlived the partition, and waited for TCP's backoff. etcd 3.7 sets its read timeout in `Transport.Dial`, which `net/http` ignores beside `DialContext`. Heartbeats fit the send buffer, so no write timed out either.

**Fix.** Once a second, a member gives every socket from or to a Raft port a `TCP_USER_TIMEOUT` of 5 s, and keepalive probes. The tester's three cases now wait at most 0.1 s.

**Rejected.** Closing each connection that has received nothing for 5 s would also end the upload of a snapshot, whose answer waits for a disk. A timeout on the accepting side alone leaves the reader waiting, since it sends nothing.

**Cost.** Two system calls a second for each open file. Only Linux has the fix.

**Test.** `TestBothEndsOfARaftConnectionGetATimeout` checks the sockets' options. No test in CI drops packets between members.
