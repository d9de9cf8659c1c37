# Shortening the store's pauses

## Problem

A join waits for one store write, and should be acknowledged within 1.5 s even while the store's leader dies. A write that reaches a paused
member, or is forwarded to a dead leader, gets no answer at all.

## Measurement

Three members on loopback. 1,000 writes start 2 ms apart, each with a 500 ms deadline and retried until it succeeds. The fault comes at
the 100th, and lasts until all have finished. Figures are medians of 8 runs, on a machine with a load average of 50 to 150 on 32 cores.

| Fault | Client | Slowest write | Writes over 100 ms |
|---|---|---|---|
| Follower paused | etcd's `clientv3` | 3.1 s | 303 |
| | one selected member | 14 ms | 0 |
| Leader paused | `clientv3` | 3.7 s | 425 |
| | one selected member | 670 ms | 205 |
| Leader killed | one selected member, election by timeout | 663 ms (worst 809) | 227 |
| | one selected member, immediate election | 538 ms (worst 1,000) | 20 |
| | `clientv3`, immediate election | 540 ms | 11 |

## Decisions

**One selected member.** `clientv3` balances over every connected member, and a paused process stays connected, so a third of all attempts
wait out their deadline. `etcdstore` sends everything to one member. After any failure it holds requests back and races a linearizable
read on all members; the first answer proves a quorum. The row for the paused follower flatters it: the race usually selects the leader,
and the paused follower was never the selected member. If it were, the writes of one deadline would be delayed.

**Immediate election.** Members poll each other every 100 ms anyway. When the leader's port stops answering without a timeout, its process is
gone, and a follower campaigns at once instead of after 500 to 1,000 ms. By itself this cut the delayed writes elevenfold. It barely helped the
slowest write, against my expectation: the few writes that a follower had already forwarded still wait for their deadline. Once in 8 runs it
was worse (1,000 ms), probably a lost or split election. It does nothing for a dead machine, which is silent.

A shorter election timeout was not tried, since it would depose healthy leaders whenever a small machine stalls.
