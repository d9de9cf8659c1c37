# A store with a backlog

## Problem

Findings 7 and 8 of [the runs on separate machines](scale-regions.md): after the loss of a region, writes timed out for a minute; and over links that carried less than a surge, 21 to 30% of it was admitted.

## What the logs of the run with 180 nodes show

Europe was cut off at 185 s. The leader was in America and stayed the leader; no member was short of CPU.

| Time | Failed write requests a second, of 113 nodes | Nodes with a failure in 4 s | Other observations |
|---|---|---|---|
| 184 to 196 s | 3 to 6 | 7 to 15 | 2,731 takeovers. 11,556 standbys are dropped by 220 s, up to 17 times for one room. |
| 196 to 216 s | 0 to 153, in two waves | 0 to 98 | The backlog drains twice. |
| 216 to 268 s | 152 to 282 | 107 to 109 | No node logs a change of standbys after 220 s. The database stops growing at about 226 s, while from 230 s the member in India receives a constant 5,800 packets a second: twice its rate in the surge. |

The leader's logged reads took at most 0.5 s throughout. etcd confirms a read with heartbeats, which have their own connection, so they pass the backlog of entries. The client's probes therefore found a healthy member
and kept the timeout at about 1 s. A write that timed out stayed in the log, and its room sent it again. Once the backlog exceeded the timeout, every room with a pending change added a copy each second, for ever.
The copies fail their condition, so they cost the link everything and the database nothing. **Both findings are this one feedback loop.** The runs recorded neither bytes nor etcd's metrics, so the saturated link is inferred from the constant packet rate.

etcd 3.7 has no usable flow control here. Its limits are constants: 512 messages of 1 MiB in flight to each follower, and 5,000 entries between commit and apply. It sets no limit on uncommitted entries.

## Decision

1. **A slow write waits** while its member answers other requests in the same term. A silent member is asked for a read. A write fails after the usual timeout if the member stays silent, and earlier if the term changes.
2. **Each client has a window of bytes in flight,** which follows Little's law toward three quarters of the timeout. The excess waits in the client for up to 10 s, where an expiry costs the store nothing.
3. **The claim of a room with members** goes to the head of that queue, and may exceed the window by 8 KB. So does the renewal that prevents such a claim during a partition.
4. **Members 25 ms or more apart compress their Raft streams.** Go's HTTP client, with which etcd reads a stream, already asks for gzip. The member now serves the Raft port itself, since etcd's server has no hook.

## Figures

    go test ./test/process -run '^$' -bench StoreBacklog -benchtime 1x

Three real members are 200 ms apart, with 440 KB/s for each connection. 100 nodes offer 20,400 joins in 10 s, and 100 takeovers. A takeover is a read and a claim.

| | Admitted in 40 s | Last join | Failed write requests | Takeover p50 / maximum |
|---|---|---|---|---|
| Before (34d65240); quiet machine, three runs | 1.8 to 1.9% | | 25,800 to 26,700 | Never committed |
| All four (97e86edb); the same, alternately | **All** | 12.7 to 12.9 s | 0 | 0.57 / 0.85 to 0.95 s |
| Before; three cores of a very busy machine | 0.4% | | 4,240 | Never committed |
| 1 to 3 without the 8 KB; the same, three runs | 12, 22 and 32% | | 677, 335 and 50 | 3.3 to 7.7 / 6.6 to 22 s |
| Only 4; the same | 17% | | 12,769 | 23 / 33 s |
| All four; the same | All | 27.6 s | 98 | 1.9 / 5.9 s |

In the run with 32%, the store committed a steady 320 to 350 KB of requests a second. Flow control ends the collapse, and only compression makes this surge fit the link.
In the model of `backlog_test.go`, three overloads finish within 10% and 1 s of the link's time. With only the wait or only the window, two or all three of them had not finished in twice that time.

The whole cluster: `steadycall load` with 18,006 signalling-only joins in 10 s on nine nodes in three regions, patched to set `GetStreamRate` to 440 KB/s at 90 ms and in inverse proportion to the round trip.
Before, 70, 133 and 116 were admitted. After, all were, with no refusal and an acknowledgement p99 of 2.6 s, in two runs. A third was ended by the script's limit of 80 s; such a cluster takes 36 to 45 s to start on a busy machine, in both versions.
These relays limit a rate and have no congestion window, and they collapse the old code harder than CUBIC did. On separate machines, [the loss of a region was repeated](scale-regions.md#the-second-run-of-180) under BBR, and left no backlog. The surge under CUBIC was not.

In one region, on the quiet machine, alternately (`load scenarios/join-surge.yaml --workers 1 --scale 0.93 --duration 12s --seed 4801`, and `BenchmarkRosterJoins` with 12,000 rooms):

| | Before | 97e86edb |
|---|---|---|
| Acknowledgement p99 with `--no-faults` | 55, 61, 57 ms | 64, 55, 59 ms |
| The same with the leader killed | 69, 79, 795 ms | 1,006, 880, 520 ms |
| Joins a second, 4 nodes | 18,167; 16,452; 17,895 | 16,416; 17,249; 18,108 |
| Joins a second, 400 nodes | 15,109; 15,457; 15,379 | 14,286; 14,900; 14,939 |

So the highest rate with 400 nodes fell by 3%, and **the death of the leader may cost more,** although older runs of that scenario had 535 to 1,016 ms too. My guesses are that writes to the dead leader held the window until their timeout,
and that the added reads cost the 3%. A later commit fails such writes at the change of the term, and asks a silent member for a read after 250 ms instead of 167. **It was not measured on a quiet machine.**
On three overloaded cores, at 30% of that scenario, all runs were invalid: the p99 was 1.4 to 8.4 s before, with joins never admitted in three of seven runs, and 1.8 to 5.9 s after, with all admitted in all six.

The simulator has its own client, and no backlog. `search --requests --first-seed 206000001 --count 2000` passes. With a temporary patch that delays writes by 0.3 to 4 s for a third of the time, and lets them wait,
one schedule fails (206001142: media returns over 5 s after a rejoin). The same one fails if the delayed writes time out as before.

## Limits, and options not taken

- A write that is lost without a change of the leader, as when a follower's stream to it breaks, now fails after etcd's 6 to 7 s instead of 0.5 s.
- Windows start at 64 KB. If all of them together take the link over 6 s, etcd times the first writes out, and they are repeated; `TestBacklogBeyondTheProposalTimeoutDrains` covers that.
- Reads have no window. Changes of standbys share the queue with joins, and their number after the loss of a region deserves a look.
- The size of a compressed stream depends on its content, which includes names and messages that users choose. Someone who can both join a room and watch the link between members could learn from that. That is [fixed since](bugs/store-compression-leaks-names.md).
- Shedding at the member, with the old timeout, would spare the log but not the node's link, and every shed write makes a node doubt the store. Not built.
- Comparing a header's revision instead of its value would save a third of the bytes, but a store that has lost data issues revisions again. Compression removes that copy anyway.

The time of an overloaded surge now goes to the wait in the nodes' queues.
