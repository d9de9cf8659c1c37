# Where the time goes

The main job is the 9:00 peak, with faults. This table comes from the three [runs on separate machines](scale-regions.md) of `full-peak-regions.yaml`, one run each.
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

## Method

- **Shares** are each machine's `/proc/stat`, read every 2 s (every second with 178 nodes) and summed over the role: 80 to 92 s for the surge, 100 to 114 s for steady calls, and 184 to 190 s for the loss.
  "Computing" is user time, "disk" is I/O wait, and "stolen" went to other guests. "Kernel" is system and interrupt time. It includes sending and receiving, which were not measured apart.
- **A node has its newcomers** at the first reading with 99% of its growth between 78 and 110 s. Nodes that did not grow are omitted. Readings are 4 s apart, so these times are up to 4 s late. With 178 nodes they are 1 s apart; every fourth of them gives 14 / 14 / 18 s.
- **Takeovers** are the nodes' log lines whose previous owner was in the lost region. Rooms that nobody took are omitted; the run of 180 had three that could not be claimed. The run of 178 had none, and three that were recovered without a standby after 6 to 9 s.
- **The last tenth** and the others are medians.
- **The limits are counted, not measured.** The surge's joins arrive over 10 s, and the last needs one commit across regions, of up to 0.2 s. First audio needs about six round trips of 80 ms for the connection,
  ICE and DTLS, and that commit. A takeover needs one round trip between the regions, if the loss were known at once.

## What it shows

| Phase | Against the limit | The machines | What stands in the way |
|---|---|---|---|
| Surge | 1.1 times at 90% of the nodes, and 1.2 at the last, with 178 nodes. First audio is 3.5 times. | Mostly waited for the arrivals | The round trips of each join, whose phases were not recorded. The tail with 180 nodes did not recur, and is **not traced**: a room that moves also counts as growth. With 400, the tail was [a false media fault](scale-regions.md#findings). |
| Steady calls | 2.5 to 2.9 times, on a quiet machine: [276 to 315 participants a core](peak-mix-cost.md), against 790 if forwarding were free | Spend twice as long in the kernel as in the product, on these tunnelled networks | System calls and SRTP take 1.3 ms for each participant and second, and the rest 2.1 ms, in which no source line has 0.7%. |
| Loss of a region | 2.6 to 6 times for the median room, with 178 nodes | Had 40% of their CPU idle | Waiting: a standby acts only when clients report that their media has stopped, so that a region which is only cut off keeps its calls. The last nodes had more rooms and more stolen CPU in the first two runs, and hardly differed in the third. |

The next things to change are therefore coordination, not CPU: the rooms that are recovered late or twice after the loss, and the standbys that are replaced long after it (findings 10 and 13 of the runs).
The store no longer has a backlog then. The next run should record each join's phases and the time of each claim.
