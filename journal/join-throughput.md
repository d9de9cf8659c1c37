> Commit a0b6490 has the code of the passages that it added to this entry ("The join surge at 7f5a4ee").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/join-throughput.md` shows the passages.

# The control plane's limit

## Problem

The goal is 20,000 joins a second, ten times the target's surge. The highest valid rate was 3,900, because one generator process has 20,000 files and fell behind.
**The store alone now meets the goal; with real clients it is still missed.** [docs/results.md](../docs/results.md#joins-and-requests) has the current figures.

`bench/surge/run.sh` splits the generator into processes. With that alone, 94b16c8 took 9,200 joins a second on a quiet machine of 32 vCPUs, at p99 1.0 to 1.9 s, and
two of three runs were invalid. At 7a5f294 the p99 was 184 to 374 ms, and one of three was invalid.
At f837d08, with `GOMAXPROCS=4` and six processes of each kind, three valid runs took 12,100 to 12,400 a second at p99 116 to 278 ms. No higher rate was tried. With 32 processors for each
process a join had cost 2.7 ms in all, against 2.0 ms now, but the pool of writers and the batched reads are part of that difference.

## Generator, gateways and nodes

These scale with machines, but on one machine they take five sixths of the CPU. A join is about ten WebSocket writes, since every member of the room hears of it.

| Change | CPU for a join, without | With |
|---|---|---|
| Generator: one goroutine for an upgrade instead of four, no context for each read, a faster JSON decoder | 1,050 to 1,190 µs | 890 to 900 µs |
| Nodes: [fewer wake-ups and collections](join-cost.md), despite a second standby | 620 to 640 µs | 525 to 545 µs |
| Gateway: the same changes | 895 to 915 µs | 895 to 930 µs: no gain |
| Gateway: a pool of writers instead of a goroutine for each message (on four cores) | 614, 602 µs | 539, 509 µs |
| Huge pages for the gateway (on four cores); not kept | 624, 622 µs | 718, 670 µs |

## The store

The store is the only part that does not scale. The earlier benchmark had four nodes, whose clients batch well. That was misleading: with 400 nodes each has
only 50 joins a second, and nothing to batch. It also left out the lookup that most joins cause. `BenchmarkRosterJoins` now has both. With 400 nodes:

| Change | Joins a second, without | With |
|---|---|---|
| Each member nests the writes of different clients (quiet machine) | 8,119; 8,917; 9,800 | 11,367; 12,246; 12,531 |
| It nests single-key reads too (17 cores of a shared machine) | 12,723; 10,235 | 13,683; 10,897 |
| Half as many batches in flight; not kept | 13,683 | 12,480 |
| Committing etcd's database every 20 ms or 500 ms instead of 100; not kept | 13,683; 10,897 | 10,355 and 11,501 |
| Huge pages (four nodes, four cores); not kept | 10,331; 8,435 | 8,141; 9,174 |

On four saturated cores the first change showed no gain at all, and we nearly removed it. A new room is now claimed without reading its roster, and a write
that prunes its log can share a batch; before, every write to a room older than ten minutes might go alone. Neither was measured by itself.

With both, on the quiet machine, it was 15,442, 15,878 and 12,276.

What remains is etcd's apply loop, one thread on each member, at about 60 µs for a join's condition and three keys. A prototype that wrote only the log entry
gave 11,912 and 10,805 against 10,397 and 8,958 (four nodes, four saturated cores). That is too little for a new store format, which would end rolling upgrades.
Beyond this rate, rooms must be hashed over several stores. No transaction spans rooms, so only the registry and the scans would need work.

## Ten times the roster

`BenchmarkLargeRoster` holds 720,000 members in 120,000 rooms. We expected compaction or the header scan to break first, and neither did. The admin API's room list did:
it read every header in one request, which outlasted the store's deadline. It now reads pages of about 1,000. The next is the backup, which is one
read: it took 19 to 34 s, and one member ended that run at 4 GB instead of 1.8.

## Two keys for a join

A profile of the applying thread showed that its cost follows the keys: puts 43%, the condition 16%, decoding the request 20%, mostly as cache misses in etcd's index. Gateways, nodes and
generators had flat profiles, with a third of the gateway in `write`.

| Option | Verdict |
|---|---|
| **Write a member's key only when its change leaves the log** | Chosen (4e7cb4f). Replaying the log over the keys is idempotent, so format 1 opens with the same code. A member who stays under 10 minutes never gets a key. |
| Send a batch as one flat transaction, and nest it only if a condition fails | No gain; b646907, removed in 0955519. |
| Keep the latest changes in the header, for one key | Not built. Every lookup and scan would decode them, and the condition would carry them too. |
| Hash rooms over several stores | Not built. It would not help on one machine, and each store needs its own detection of a loss. |

We had rejected a new format because it would end rolling upgrades. It does not: heartbeats say which format a process reads, and a claim chooses the new one only when all do.
An upgrade from d7828ec under churn, one process at a time, had no violation or rejoin.

`BenchmarkRosterJoins` with 400 nodes, alternately, in joins a second and µs of the three members for a join:

| Rooms in progress | Idle share of the machine | d7828ec | Two keys | Two keys, flat |
|---|---|---|---|---|
| 800 | About half | 12,022; 13,241; 11,622 | 13,150; 16,458; 12,528 | 14,004; 16,323; 14,287 |
| 3,200 | 60 to 80% | 16,657; 16,001 (527, 550 µs) | **21,474; 20,539** (433, 440 µs) | 18,662; 19,217 |
| 3,200 | None | 9,156 (451 µs) | 10,321 (382 µs) | |

With 800 rooms the benchmark measured latency, since each room waits for a write and then a read. It now has 3,200, so only figures of one row compare.

With real clients we got no valid run above the earlier rate: the machine was never more than 88% idle, and the generators fell behind. At 16,000 a second offered, alternately, the p99 was
1,186, 1,113 and 725 ms, against 1,590, 1,526 and 2,086 ms for d7828ec; all six runs were invalid. In an earlier pair the order was the reverse, 1,575 against 1,282 ms, and only the old code's run was valid.
A join cost 1.4 ms over all roles in both versions, so 20,000 a second need about 28 cores that do nothing else. The stores saved 25 µs, and the nodes spend 30 µs more, partly for the standbys' copies of the log.

## The join surge at 7f5a4ee

    steadycall load scenarios/join-surge.yaml --workers 1 --scale 0.93 --duration 12s --seed 4801    # and 4802, 4803

This is 18,900 to 19,300 joins in 10 s, without media, on three stores, four gateways and eight nodes that share 32 vCPUs (AMD EPYC) with the
generator. The scale fits a limit of 20,000 open files. No join is refused, lost, repeated or reordered.

| Run | Acknowledgement p50 | p99 | Maximum | Goal for p99 |
|---|---|---|---|---|
| `--no-faults` | 31, 14, 14 ms | **101**, 39, 37 ms | 201, 81, 75 ms | 100 ms |
| The store's leader is killed | 35, 15, 16 ms | 1,016, 583, 535 ms | 1,218, 691, 670 ms | 1.5 s |

### The highest rate

The goal is 20,000 joins a second. The store alone sustains it. With real clients on one machine a burst of 3 s at that rate passes, but joins queue, so it is not shown to be sustained.

    GOMAXPROCS=4 GATEWAYS=6 NODES=6 SHARDS=6 SEED=4811 bench/surge/run.sh 20000 3    # and 4812, 4813; also 16000
    go test ./test/process -run '^$' -bench RosterJoins -benchtime 15000x

| Test, on the same machine | Joins a second | Limit |
|---|---|---|
| Real clients for 3 s | 16,200 to 16,400 offered, at p99 385, 311 and 270 ms | The machine's CPU |
| The same | 20,300 to 20,400 offered, at p99 697, 699 and 712 ms | A join takes 0.45 ms in the generators, 0.45 in the gateways, 0.3 in the nodes and 0.2 in the stores. |
| The store's work alone, from 400 nodes, with a quarter of the machine busy | 21,500; 20,500 | Not isolated. etcd's one applying thread takes 30 to 45 µs for a join. |

### The cost of a join with media

    go test ./test/process -run '^$' -bench JoinCost -benchtime 1x

CPU time, summed over the processes of each role, in three runs on four cores of a busy machine. The goal of 2 ms for the nodes is **missed**.

| Joins a second | Owner and two standbys | Gateways | Three store members | A leave, for the nodes |
|---|---|---|---|---|
| 50 | 6.3 to 7.4 ms | 2.4 to 3.1 ms | 5.4 to 6.1 ms | 1.1 to 2.1 ms |
| 500 | 3.2 to 4.9 ms | 1.1 to 1.6 ms | 1.1 to 2.2 ms | 0.7 to 1.5 ms |
