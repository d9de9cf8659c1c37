# The return of a follower's host stopped the store for up to 9 s

**Found by** an independent tester (a model), with a follower that lost power for 8 to 30 s.

**Cause.** The leader removes the old identity before it admits the member. etcd holds its transport's lock until that identity's stream writers have stopped, and they were blocked on the dead connections. Raft waited for the lock.

**Fix.** Before the removal, the leader shuts down each connection on its Raft port that retransmits and has had no acknowledgement for an election timeout. etcd exposes no socket, so it finds them among its own descriptors.
`TCP_USER_TIMEOUT` on the listener was rejected: peers connect before etcd returns it.
The longest time without a join fell from 5.9 s to between 0.2 and 0.5 s, in three runs.

**Limit.** This needs Linux.

**Cost.** An admission examines the leader's descriptors, and a peer whose connection was only stalled has to reconnect.

**Test.** `TestOnlyAStalledConnectionIsAborted` in `internal/cluster/store/member` covers the shutdown, and `TestAdmissionAbortsStalledConnectionsBeforeTheRemoval` fails without its call in `admitLearner`. The stall itself needs dropped packets, and has no test in CI.
