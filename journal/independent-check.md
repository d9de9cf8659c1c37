# Independent check on separate machines

Done by someone who had not written the servers or the checkers. 30 virtual machines: 3 stores, 2 gateways, 10 forwarding nodes and 14 generators, at a 1,500-byte MTU.
The scenario is scenarios/churn.yaml, with about 70 joins and 70 leaves a second. Power loss drops unsynced writes and closes no connection.
The evidence is the clients' records, merged, and a final read of every roster. The roster goes through Porcupine.

## Runs

| Run | Commit | Participants | Faults | Violations |
|---|---|---|---|---|
| A | 97eb25e | 13,887 | Power loss of a node, the store's leader, a gateway, and all stores with a node; partitions, both ways and one way; pause; an emptied store disk; drain | 0, but two faults went unchecked |
| B | 9342d3d | 16,024 | Those two; a leader that receives nothing; a split of the servers; an isolated gateway; a destroyed and replaced store machine; a node cut from its clients; power loss of every server | 39 of promise 3 |
| C | df9994a | 13,270 | Most of both, and a node whose packets to clients are dropped | 61 of promise 3 |
| D | 2950848 | 13,270 | As C, with the same seed | 4 of promise 3 |

## What is promised, and what was seen

| Source | Promise | Result |
|---|---|---|
| README 1 | Acknowledged joins and leaves survive, in one order | Held in every run, with no room unread |
| README 2 | Decodable streams | Held |
| README 3 | Audio in 1 s and video in 3 s, or a rejoin | Broken by partitions between a node and its clients; see below |
| README 4 | At most 110% of the estimate | Held; the highest window was 106.5% |
| README 5 | No call is dropped | Held. The cluster was never short of capacity, so admission was not tested. |
| failover.md | A hung or isolated owner costs 200 to 250 ms and 1.5 round trips | Median audio gaps of 380 to 490 ms, on links with round trips of 20 to 160 ms |
| failover.md | A room can fail over while the store is down | Held, with no rejoin. Its new standby waits for the store. |
| failover.md | When owner and standby both fail, clients rejoin and the roster is kept | Held when every server lost power |
| operations.md | A store member returns on an empty disk, and a majority from a power loss, with no command | Held |
| failover.md | A drain costs under one round trip | Not checked: an external drain is judged as a crash |

## Findings

1. **The test was blind to two faults.** A shard dated a fault by the node's last packet. A node that receives nothing, or has lost its rooms unawares, keeps sending RTCP,
   so its takeovers counted as spurious and promise 3 was not checked. `--fault-at TIME=IP:PORT` now dates it by the last audio. A restarted node also counted as failed until it
   next owned a room, which reported 13.9% of the time as unprotected.
2. **A node cut from its clients kept its rooms.** It answered heartbeats, and the gateways told the SDK that the owner was alive. The gap lasted as long as the partition, 9 s.
   Neither `sim` nor `load` had such a fault. After the fix the longest gap was 615 ms.
3. **The same in one direction.** The first fix looked for silence, and here the clients' packets still arrive. 61 of 62 receivers waited 6 s for a rejoin to the same node.
   After the second fix the median gap is 714 ms, but four receivers in one room ran the clock to 1.06 or 1.07 s. **This is still open**, and that fix needs at least 8 sessions on the node.
4. **Not explained:** after the node that receives nothing, the p99 time to a new standby was 7.2 and 7.4 s in runs C and D, which is the length of the fault. The goal is 3 s.

In the split of the servers (run B), each side took over rooms of the other within 400 ms, and no promise broke. Promise 3 was checked there for only 46 receivers, because
a shard cannot date a fault of a node that keeps some of that shard's rooms.

The runs on 60 and 400 nodes are in [scale.md](scale.md).
