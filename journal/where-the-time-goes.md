# Where the time goes

The main job is the 9:00 peak, with faults.

## At full size, after the work on speed

The [second run](full-size-run.md#the-second-run), of commit bb57e8a3, had 73,518 participants on 400 nodes, in a shortened scenario. It did not collapse. The joins cover 60% of the participants. [bench/fleet](../bench/fleet/README.md#the-tables) has the method.

| Phase | Limit, s | Nodes | Half / 90% / the last have finished, s | The last tenth: work; stolen CPU; idle CPU | The others |
|---|---|---|---|---|---|
| Surge of about 20,000 joins | 10.2 | 390 | 10.4 / 11.0 / 12.2 | 32 newcomers; 1%; 43% | 29; 1%; 46% |
| Loss of Europe | 0.09 to 0.2 | 200 | 0.37 / 0.51 / 0.89 | 41 rooms; 11%; 18% | 27; 3%; 37% |

| Until 90% had finished, % of the cores | Role | Computing | Sending | Other kernel time | Tunnels and interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Surge | Nodes | 10.2 | 3.4 | 2.1 | 35.3 | 0 | 2.9 | 46.2 |
| | Gateways | 9.9 | 2.1 | 3.7 | 31.6 | 0 | 2.3 | 50.3 |
| | Store | 23.3 | 1.1 | 5.6 | 12.7 | 1.3 | 0.4 | 55.6 |
| Steady calls | Nodes | 9.5 | 3.8 | 1.6 | 36.3 | 0 | 2.9 | 45.9 |
| | Gateways | 5.7 | 1.8 | 2.6 | 27.0 | 0 | 3.4 | 59.6 |
| | Store | 3.0 | 0.2 | 1.3 | 3.3 | 0.1 | 0.1 | 92.1 |
| Loss of Europe | Nodes | 11.8 | 5.1 | 3.5 | 40.0 | 0 | 4.6 | 34.9 |
| | Gateways | 10.9 | 2.3 | 3.0 | 36.7 | 0 | 2.9 | 44.2 |
| | Store | 12.8 | 0.5 | 1.4 | 8.6 | 0.4 | 0.1 | 76.1 |

| Joins, p50 / p99 in ms | Connection | Commit | Offer | ICE | DTLS | Audio | First audio, p99 |
|---|---|---|---|---|---|---|---|
| Before the surge | 101 / 707 | 215 / 883 | 1 / 321 | 61 / 199 | 68 / 529 | 8 / 52 | 1,768 |
| The surge | 102 / 703 | 247 / 1,042 | 1 / 337 | 61 / 224 | 71 / 541 | 8 / 54 | 1,803, against a limit of about 700 |
| 10 to 20 s after the loss | 104 / 871 | 787 / 3,649 | 0 / 667 | 83 / 306 | 99 / 665 | 7 / 47 | 2,411 |

| Fault | Takeovers | Takeover, p50 / p99 in s | Claim, p50 / p99 in s |
|---|---|---|---|
| A kill in the surge; one room had no standby yet | 44 | 0.06 / 1.86 | 0.37 / 1.86 |
| A kill of the largest node | 117 | 0.01 / 0.03 | 0.32 / 0.36 |
| Seven isolated nodes, and the store's leader | 305 | 0.24 / 0.40 | 1.71 / 2.32 |
| Six crashed nodes | 239 | 0.25 / 0.44 | 1.13 / 1.38 |
| Loss of Europe | 5,816 | 0.28 / 0.66 | 7.83 / 13.38 |

- **The surge is within 1.2 times its limit,** and first audio within 2.6 times. The machines wait. The slowest 1% of the connections and handshakes each take over 0.5 s, as a retransmission on a lossy link does.
- **The takeover's last nodes had half as many rooms again,** and machines with less CPU left. The median room is within 1.4 to 3 times the limit.
- **The claims are the worst gap,** at about 20 times two round trips to the store. They wait for the store, whose leader was 23 to 60% idle. Media does not wait for them, but joins and new standbys do.

## At full size, before it

One [run](full-size-run.md) of commit f1522e6c, with 73,353 participants on 400 nodes. It was healthy until the loss of a region, and collapsed after that. The figures precede all work on speed that followed it.

| Phase | Limit, s | Nodes | Half / 90% / the last have finished, s | The last tenth: work; stolen CPU; idle CPU | The others |
|---|---|---|---|---|---|
| Surge of 19,795 joins | 10.2 | 397 | 11.2 / 11.9 / 13.7 | 39 newcomers; 3%; 33% | 48; 4%; 33% |
| Loss of Europe | 0.09 to 0.2 | 234 | 0.96 / 2.16 / 14.7 | 23 rooms; 16%; 11% | 26; 15%; 14% |

| Until 90% had finished, % of the cores | Role | Computing | Sending | Other kernel time | Tunnels and interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Surge | Nodes | 12.8 | 3.9 | 3.7 | 40.1 | 0 | 6.8 | 32.7 |
| | Gateways | 11.6 | With the next | 6.6 | 36.2 | 0 | 4.4 | 41.1 |
| | Store | 16.0 | 0.3 | 4.9 | 10.8 | 2.9 | 5.5 | 59.6 |
| Steady calls | Nodes | 12.3 | 4.7 | 2.9 | 41.4 | 0 | 6.4 | 32.3 |
| | Gateways | 6.9 | With the next | 5.3 | 33.5 | 0 | 3.7 | 50.6 |
| | Store | 4.4 | 0.3 | 1.7 | 6.1 | 0.3 | 6.5 | 80.5 |
| Loss of Europe | Nodes | 15.1 | 5.2 | 6.6 | 42.7 | 0 | 15.2 | 15.1 |
| | Gateways | 17.3 | With the next | 7.7 | 43.0 | 0 | 12.8 | 19.2 |
| | Store | 3.9 | 0.1 | 2.0 | 5.6 | 0.1 | 1.5 | 86.7 |

The script missed the function by which a server writes to TCP, so "sending" is only UDP and the store's. In the gateways' profiles of steady calls, those writes are 19% of the process's time.

| Joins, p50 / p99 in ms | Connection | Commit | Offer | ICE | DTLS | Audio | First audio, p99 |
|---|---|---|---|---|---|---|---|
| 51,534 before the surge | 102 / 712 | 524 / 1,718 | 1 / 316 | 64 / 210 | 72 / 537 | 74 / 344 | 2,633 |
| The surge | 103 / 706 | 826 / 2,308 | 1 / 359 | 69 / 251 | 87 / 564 | 86 / 390 | 3,065, against a limit of about 700 |

| Fault | Takeovers | Takeover, p50 / p99 in s | Claim, p50 / p99 in s |
|---|---|---|---|
| A kill in the surge | 27 | 0.03 / 0.06 | 0.59 / 0.67 |
| A kill of the largest node | 152 | 0.03 / 0.20 | 0.41 / 0.61 |
| Seven isolated nodes, and the store's leader | 344 | 0.25 / 0.74 | 3.52 / 4.37 |
| Five crashed nodes | 197 | 0.25 / 0.53 | 0.74 / 1.05 |
| Loss of Europe | 6,010 | 0.67 / 1.98 | 7.83 / 15.16 |

- **The surge waits,** mostly for the commit, while the store is 60% idle. Its last nodes had no more work and no slower machines than the others, so their tail is that of single joins.
- **The loss of a region is the worst gap.** The machines were busy, above all with packets in their tunnels. The last nodes were no busier: they are those that recovered a room late, without its standby.
- So the order became: the collapse after a region's loss, the commit of a join, the takeover and its claim, and then the cost of a packet.

[The figures after that work](speed-since-0ebace08.md) are from one machine.

## Earlier runs

This table comes from the three [runs on separate machines](scale-regions.md) of `full-peak-regions.yaml`, one run each.
The run of 400 nodes has the full size, but only a quarter of its rooms have a camera, and it collapsed from the surge on. The runs of 180 and 178 did not.
**All are invalid as a check of the promises,** because some generators fell behind. The table was made after the [work on CPU](peak-mix-cost.md), and so did not choose it.
The run of 178 repeats that of 180 with the store's [flow control](store-backlog.md) and the [reports of silence](silence-reports.md). Its nodes lost half as much CPU time to other guests, which may explain part of each gain.

| | Limit | 400 nodes, 74,780 participants (00459045) | 180 nodes, 33,177 participants (2568540a) | 178 nodes, 33,393 participants (2379590c) |
|---|---|---|---|---|
| **Surge:** half / 90% / the last of the nodes have their newcomers | 10.2 s | 27 / 28 / 30 s or more; it never settled | 11.5 / 14.5 / 27 s | 11 / 11 / 12 s |
| First audio, p99 | About 0.7 s | 128 s | 3.1 s | 2.4 s |
| Nodes: computing / kernel / disk / stolen / idle, % | | 16 / 35 / 0 / 11 / 37 | 14 / 29 / 0 / 14 / 43 | 12 / 30 / 0 / 5 / 52 |
| Gateways, the same | | 14 / 27 / 0 / 13 / 46 | 10 / 23 / 0 / 22 / 44 | 10 / 22 / 0 / 8 / 60 |
| Store members, the same | | 13 / 17 / 3 / 10 / 57 | 10 / 16 / 4 / 8 / 63 | 9 / 14 / 4 / 4 / 68 |
| The last tenth of the nodes against the others: newcomers; stolen CPU | | 122 against 96; 10 against 9% | 62 against 58; 6 against 7% | No tail: the last are one reading later |
| **Steady calls:** nodes, computing / kernel / disk / stolen / idle, % | | 18 / 35 / 0 / 12 / 35 | 13 / 30 / 0 / 12 / 46 | 12 / 31 / 0 / 6 / 51 |
| **Loss of a region:** half / 90% / the last of the nodes have taken their rooms | 0.09 to 0.2 s | 0.74 / 1.11 / 2.5 s | 0.82 / 0.97 / 2.3 s | 0.74 / 0.85 / 1.3 s |
| One room's takeover, p50 / p99 | 0.09 to 0.2 s | 0.56 / 1.93 s, of 3,568 | 0.64 / 1.16 s, of 2,631 | 0.52 / 0.86 s, of 2,614 |
| Surviving nodes: computing / kernel / disk / stolen / idle, % | | 17 / 33 / 0 / 10 / 40 | 18 / 34 / 0 / 14 / 34 | 17 / 37 / 0 / 7 / 40 |
| The last tenth of the nodes against the others: rooms; stolen CPU | | 25 against 9; 19 against 3% | 40 against 29; 13 against 9% | 33 against 33; 5 against 4% |

### Method

- **Shares** are each machine's `/proc/stat`, read every 2 s (every second with 178 nodes) and summed over the role: 80 to 92 s for the surge, 100 to 114 s for steady calls, and 184 to 190 s for the loss.
  "Computing" is user time, "disk" is I/O wait, and "stolen" went to other guests. "Kernel" is system and interrupt time. It includes sending and receiving, which were not measured apart.
- **A node has its newcomers** at the first reading with 99% of its growth between 78 and 110 s. Nodes that did not grow are omitted. Readings are 4 s apart, so these times are up to 4 s late. With 178 nodes they are 1 s apart; every fourth of them gives 14 / 14 / 18 s.
- **Takeovers** are the nodes' log lines whose previous owner was in the lost region. Rooms that nobody took are omitted; the run of 180 had three that could not be claimed. The run of 178 had none, and three that were recovered without a standby after 6 to 9 s.
- **The last tenth** and the others are medians.
- **The limits are counted, not measured.** The surge's joins arrive over 10 s, and the last needs one commit across regions, of up to 0.2 s. First audio needs about six round trips of 80 ms for the connection,
  ICE and DTLS, and that commit. A takeover needs one round trip between the regions, if the loss were known at once.

### What it shows

| Phase | Against the limit | The machines | What stands in the way |
|---|---|---|---|
| Surge | 1.1 times at 90% of the nodes, and 1.2 at the last, with 178 nodes. First audio is 3.5 times. | Mostly waited for the arrivals | The round trips of each join, whose phases were not recorded. The tail with 180 nodes did not recur, and is **not traced**: a room that moves also counts as growth. With 400, the tail was [a false media fault](scale-regions.md#findings). |
| Steady calls | 2.5 to 2.9 times, on a quiet machine: [276 to 315 participants a core](peak-mix-cost.md), against 790 if forwarding were free | Spend twice as long in the kernel as in the product, on these tunnelled networks | System calls and SRTP take 1.3 ms for each participant and second, and the rest 2.1 ms, in which no source line has 0.7%. |
| Loss of a region | 2.6 to 6 times for the median room, with 178 nodes | Had 40% of their CPU idle | Waiting: a standby acts only when clients report that their media has stopped, so that a region which is only cut off keeps its calls. The last nodes had more rooms and more stolen CPU in the first two runs, and hardly differed in the third. |

The next things to change are therefore coordination, not CPU: the rooms that are recovered late or twice after the loss, and the standbys that are replaced long after it (findings 10 and 13 of the runs).
The store no longer has a backlog then.
