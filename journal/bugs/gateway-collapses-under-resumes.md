# A gateway never recovered from a burst of resumes

**Found by** the [run at full size](../full-size-run.md).

**How it showed.** The loss of a region sent 25,000 clients to 18 gateways that had 2,700 each, and about half of their CPU free. Within 3 s none answered its metrics. Within 15 s they had used their 20,000 files, and their connections to the nodes kept breaking. They served almost nobody 70 s later.

**Cause.** Four things fed each other.

1. Each lookup of a room read the registry once for each of 400 nodes. That was 55% of the loop's time.
2. The loop took every new connection at once, so one pass lasted seconds, and heartbeats wait for the end of a pass.
3. The connected clients missed their heartbeats for 3 s, and dialled too. After 5 s the nodes closed their connections, and every attachment started again.
4. Connections were served in order, so most clients had given up before their turn.

**Fix.** A gateway serves the clients that it has before it takes more. Its listener yields 64 connections for each round through the loop's queue, the newest first, and closes those that have waited 2 s. It leaves an eighth of the files to the nodes and the store.
While it closes any, it tells the nodes that it is saturated, so they time none of its members out. A lookup uses a list of each region's nodes, and a witness finds its probes by address.

| Option | Verdict |
|---|---|
| Stop accepting, and leave the connections in the kernel's queue | Not built. That queue is in order: with 4,096 entries and 1,000 served a second, every client would time out before its turn. |
| A longer backoff in the SDKs | Not built. It would delay rejoins, and clients of the earlier SDKs would still dial. |
| Newest first, without the 2 s limit or the report of saturation | The first fix. The gateway kept its nodes and up to 6,000 clients, but held 17,700 files. Since it now looked healthy, 204 to 845 of the members that it could not serve timed out, against none before. |

My first experiment gave the survivor 12,000 clients and about a third of a core. Their heartbeats alone need more, so no gateway could have carried them. The old one then served almost none.

**Result.** `NODES=210 bench/resume/run.sh 9000` gives the survivor about half a core. It ran alternately without and with these changes alone, on an idle machine, with seeds 511 to 513.

| | Before | After |
|---|---|---|
| Time until it has every member | Not within 36 s; not within 36 s; 21 s | 24; 12; 30 s |
| Readings of its metrics that took over 1 s, of 12 | 12; 12; 5 | 0; 0; 0 |
| Connections to nodes that ended | 420; 599; 0 | 0; 0; 0 |
| Final rosters with a violation | 1,528; 0; 0 | 0; 0; 0 |

It now recovers, but slowly, and in one run later than before. Its count of connections still fell at times.

**Second cause.** A message waits twice: for the loop, and then for a writer. On a starved core the writers compete with a goroutine for each new connection. The loop was at most 0.3 s behind while the writers were 4 s behind, so the listener kept yielding connections, and clients missed their heartbeats.
A round of the listener now passes through the writers' queue too. A failure of `accept`, as without files, now also counts as saturation.

`NODES=12 SPINNERS=6 bench/resume/run.sh MEMBERS` leaves the survivor 0.15 cores, of which the heartbeats of 6,000 clients take nearly all. One run each on a busy machine, with counters patched in:

| Members | | Time until it has every member | Connections that it had served and lost | Longest wait for a writer |
|---|---|---|---|---|
| 4,389 | Before | 10 s | 389 | 2.2 s |
| | After | 17 s | 0 | 0.8 s |
| 6,094 | Before | Not within 36 s | Over 6,000 | 4.0 s |
| | After | 25 s | 2 | 0.9 s, and once 1.9 s at full load |

**Cost.** A mild overload ends later. Most members are served as fast as the CPU allows, but the last wait in their backoff: one that is refused tries the dead gateways first, for up to 2 s each. The next run at full size must show whether this suffices.

**Tests.** `internal/transport/tcp/paced_listener_test.go` and `TestBacklogIncludesTheWritesThatWait`. The collapse itself needs processes and a starved core, so it is a benchmark: `bench/resume/run.sh`.
