# The relay between sections

This replaces the relay of [room-sections.md](room-sections.md), which sent every layer to every node over the control messages' TCP connection.

## Shape

| Option | Verdict |
|---|---|
| Every partition talks to every remote one | Not built: a node of 8 workers would get each packet 8 times, or need a dispatcher anyway. |
| A bridge that acts as one more partition of its section | Chosen. Mirrors, demand, the keyframe budget and the audible set are the partitions' code, unchanged. It costs up to one more pass of a worker at each end. |
| Relay frames instead of packets | Not built. It would carry the cache and VP9's spatial layers for free, but a tile also waits for a keyframe that is still arriving, which only packets show. |

Sections pull: each subscribes to every origin at its parent in that origin's tree, and repeats that. So no two sections need the same view of the room, and a parent's failure needs no agreement: the child also subscribes at the origin, which replays its last second.

## UDP or TCP

The emulated TCP has no congestion window, so this used the kernel's: a TUN device in a network namespace reflected packets after 100 ms, with independent loss in both directions. The sender wrote 120 bytes every 20 ms, and 1 or 10 packets of 1,100 bytes 30 times a second. Each cell is one run of 60 s on a busy machine: the share of messages that needed over 200 ms, and the p99. The path itself takes 100 ms.

| Rate | Loss | TCP, CUBIC | TCP, BBR | UDP, parity and NACK |
|---|---|---|---|---|
| 0.3 Mbps | 0.2% | 1.8%, 261 ms | 3.1%, 290 ms | 0%, 107 ms |
| | 0.5% | 5.1%, 337 ms | 4.9%, 309 ms | 0%, 109 ms |
| | 2% | 23%, 657 ms | 20%, 352 ms | 0.06%, 134 ms |
| 2.7 Mbps | 0.2% | 90%; median 18 s | 6.4%, 306 ms | 0%, 107 ms |
| | 0.5% | cannot carry the rate | 18%, 443 ms | 0.02%, 108 ms |
| | 2% | cannot carry the rate | 51%, 548 ms | 0.05%, 115 ms |

CUBIC cannot carry one camera at these losses. BBR can, but each loss holds every stream for a round trip. So no TCP relay was built. The price of UDP is that the relay needs [its own congestion control](relay-congestion.md).

## Parity

A retransmission alone makes every loss over 200 ms late. The code is that of the fallback streams' parity (`media/erasure`), over whole datagrams. In virtual time, at 200 ms (`go test ./internal/media/relay/channel -v -run Loss`), the share over 200 ms and the bytes added, headers included:

| Longest wait for parity | 2.7 Mbps, 0.2% | 2.7 Mbps, 2% | The same in bursts of 3 | 0.3 Mbps, 2% |
|---|---|---|---|---|
| 30 ms | 0%, +17% | 0.01%, +27% | 0.61%, +25% | 0%, +109% |
| 50 ms | 0%, +13% | 0.05%, +22% | 0.81%, +21% | 0.02%, +66% |
| 50 ms, and a burst's nth loss counts n times (chosen) | 0%, +13% | 0.05%, +22% | 0.53%, +29% | 0.02%, +66% |

## Keys

A key for each epoch would repeat nonces when a restored store repeats an epoch. Each direction instead draws a 128-bit salt. The receiver's secret is the only one needed, so a new owner can reach every section from its replica, and tells them its own secret in its first datagram. Media counts only after the peer has echoed a recent time of the receiver, which also relates the clocks and defeats a recording.

## Against partitions

Before any control loop sent a topology, a throwaway patch made each of a node's four workers a section of its own. A room of 128 with 8 cameras, a third on weak links and one kill, in `sim`, seeds 13 and 14:

| Between the workers | Worst-1% stall | Good links: stall, quality | Video gap at p99 |
|---|---|---|---|
| Partitions | 2.3, 2.4% | 0.02, 0.13%; 98, 94% | 520, 833 ms |
| Bridges | 2.9, 2.5% | 0.17, 0.07%; 98, 96% | 589, 662 ms |
| Bridges, 50 ms and 1% loss on each hop (seed 13) | 3.9% | 0.22%; 98% | 656 ms |

The first two rows differ by less than their seeds do. The gap of seed 13 was 709 ms at first: a mirror held an inherited keyframe until it knew of each other layer's first packet, and learned that of an unsubscribed layer only with the next periodic state.

## With sections

One run each, at 514cf9a8. The first row is `spread-all-hands.yaml` with `cluster.spreads_rooms`; the second has 12 rooms of six with `section_size: 2`, for 50 s. Neither violated a promise.

| Run | Faults | Gap at p99: audio, video | Rejoins |
|---|---|---|---|
| `sim`, seed 13 | A kill and a pause | 488, 717 ms | 3, of which 2 without a fault |
| `load`, seed 3 | A kill | 267, 448 ms | 0 |

In the first, worst-1% stall was 1.80%, and good links had 92.7% quality.

Two of 1,150 schedules of `search --spread --extended`, 900 of them with `--requests`, still have a late rejoin after a partition:

- Seed 510629, 29 ms late. Two sections had been without an owner for 7 s, and an earlier rejoin had waived their evidence. The partition prolonged that outage, which the local term showed only 130 ms later. On one node `WasSenderMissing` covers this. Between sections it would need the senders' `AbsenceTime`, which does not cross.
- Seed 510153, 506 ms late, for a paused screen on a lossy link. The cause was not found. A section counts as restored once its cameras are, whatever its screens do.

## What went wrong

- A sender's round trip can be slightly negative. The decoder rejected that state, and the mirror expired after 5 s. The encoder now clamps what the decoder bounds.
- After a parent's failure the replayed burst began with the lowest layer, so the mirror took the upper one for stopped and needed a keyframe: a gap of 632 ms. A silence of all layers now stops none.
- Two owners with one epoch shared a window of serial numbers, and the second's messages were dropped as duplicates. A timeout did not fix that, since filtered layers leave gaps which the second owner filled. Messages now carry a random incarnation.
- A section asked for a camera only once control had named its section. That was after the sender's first keyframe, and doubled the stall of starting tiles: 0.124% against 0.063% on one node, for rooms of six in sections of two. Asking every section until then gave 0.068%.
- Comfort noise at -70 dBov counted as audible, so most of 1,000 open microphones had a mirror in every partition. Only speech and sustained sound now start a sender's relaying.
- The fault search took screens back in time (seeds 3133 and 1481). A mirror that was cut off from its sender, or whose sender's new owner got no media, looked like an idle screen, and replayed its chain to a client that had seen later pictures through another owner. Blocking the replay as for a delayed uplink fixed neither, since a new tile has no picture to compare with. A mirror now drops its chains in both cases.
