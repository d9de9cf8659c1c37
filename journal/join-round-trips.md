# The round trips of a join

## Problem

First audio in the surge took 3.07 s at p99 on 400 nodes in three regions (f1522e6c), against a limit of about 0.7 s. The machines were waiting.
One store operation took about 170 ms from `us`, 260 ms from `eu` and 350 ms from `in`, and some 130 ms more in the surge.

| Step | Before | Now |
|---|---|---|
| Client's round trips, after TCP and TLS | Upgrade, join, ICE with ClientHello, DTLS, DTLS: 5 | Upgrade with join, ICE with ClientHello, DTLS: 3 |
| TCP flights up to the answer, without TLS | 7 | 5 |
| Store operations: a room's first join | Read, claim, commit | Claim, commit |
| A join that races it at another gateway | Up to read, claim, read, and two commits | Up to claim, and two commits |
| A later join at a gateway that has no member of the room | Read, commit | Commit |
| The first member from another region | Read; the section's read, claim and commit | The section's claim and commit |

Any commit may also wait for the room's previous one. On the 400 nodes, before the surge and on good links, the median from an open connection to `joined` fitted those counts:

| Member's region | First join | Later join | First from another region |
|---|---|---|---|
| `us`, with the leader | 456 ms | 343 ms | 979 ms |
| `eu` | 734 ms | 524 ms | 1,147 ms |
| `in` | 1,075 ms | 695 ms | 1,642 ms |

## Each gain

`sim --duration 14s --no-faults --no-video --scale 4`, about 3,600 joins, seeds 9101 to 9103, which tuned nothing. Each row adds one change. No run had a violation.

| First audio at p99, ms | `peak.yaml` | `global-peak.yaml` |
|---|---|---|
| Before | 1,780; 1,794; 1,689 | 2,221; 2,314; 2,239 |
| False Start | 1,626; 1,660; 1,520 | 2,066; 2,166; 2,094 |
| Local read | Not used | 1,971; 2,003; 1,909 |
| Early join, and the local read after a conflict | 1,430; 1,515; 1,343 | 1,709; 1,727; 1,742 |

The simulator has two gateways a region, so most of its later joins need no lookup. With 400 nodes almost all do, and the local read should gain more. That has not been measured.

| Other measurements, ms | Before | After |
|---|---|---|
| `peak.yaml` with video (`--scale 1.5 --sfu-nodes 8`): first audio, p99 | 1,667; 1,957; 1,839 | 1,373; 1,647; 1,403 |
| First video, p50 | 412; 390; 386 | 325; 300; 296 |
| First video, p99 | 1,897; 2,027; 1,942 | 1,663; 1,675; 1,639 |
| Five of six nodes killed, so that about 60 of 100 members need a new session: video gap, p50 | 428; 474; 398 | 364; 352; 384 |
| The same, p99, which is one member | 1,194; 1,342; 1,806 | 1,177; 1,480; 2,029 |

| Real processes, alternating on an otherwise idle 32-core machine | 5600655d | 898d829f |
|---|---|---|
| `load global-peak.yaml --duration 13s --no-faults --no-video --scale 2 --seed 9104`: first audio, p99, ms | 2,109; 2,107; 2,241 | 1,865; 1,677; 1,617 |
| Its acknowledgement, p99, ms | 1,681; 1,699; 1,806 | 1,467; 1,281; 1,218 |
| `bench/surge/run.sh 2000 8`, without media: acknowledgement, p50 / p99, ms | 22 / 68; 18 / 44; 18 / 42 | 17 / 44; 16 / 44; 15 / 41 |
| Its gateways' CPU time for a join, ms | 2.51; 2.13; 2.07 | 2.35; 2.28; 2.21 |

The first run of 898d829f had a median commit of 398 ms, against about 200 in the others. That fits a store leader in `in`, which was not recorded. Nothing places the leader.
In the two later pairs, the repeated join cost a gateway 7% more CPU. `load` models the upgrade request on the emulated link, and sends both copies as messages.

**Browsers** ran the JavaScript SDK in a network namespace, behind a TUN device that delays and drops packets, so with the kernel's TCP and with TLS.
The versions alternated on four cores of a busy machine. The time is from `connect` until an audio slot has played a packet, or a tile has shown a frame.

| ms | Before | False Start | And early join |
|---|---|---|---|
| Firefox, 110 ms, no loss, median of 6: audio / video | 1,071 / 1,104 | 911 / 910 | 817 / 836 |
| Chromium, the same, median of 5 | 994 / 1,020 | | 758 / 771 |

| Chromium, 60 to 160 ms, 2 to 8% loss in bursts of two, 100 joins each | Audio: p50 / p90 / worst | Video | Connections that took over 1.15 s |
|---|---|---|---|
| Before | 1,210 / 2,033 / 5,939 | 1,291 / 2,178 / 5,991 | 15 |
| After | 890 / 1,692 / 3,206 | 926 / 2,017 / 3,343 | 12 |
| After, with the gateway listed under two ports | 839 / 1,392 / 2,116 | 893 / 1,464 / 2,309 | 2 |

An earlier series of 90 joins had 1,204 / 1,853 / 3,369 before, and 911 / 1,757 / 2,898 after.

## False Start

The node is the DTLS client, and sends media right behind its last flight. The keys come from pion's key log, as in [a0b6490](session-setup.md#four-round-trips).
[An earlier entry](one-send-path.md) said that this gains a browser nothing. That holds only on loopback, where the negotiation outlasts the handshake.

- A session is replicated only after the client's Finished or its first SRTP packet, which is when it was before.
- With a round trip of 600 to 800 ms, 9 of 16 calls had a rejoin at their start, and none before. The client's deadline runs from its keys, and a beacon needs its feedback. So there is no False Start above 400 ms. At 380 ms with 3% loss, three members have 2.1 rejoins in 16 s, against 1.7 (24 seeds).
- pion handles a flight on another goroutine, so the Go SDK keeps the packets behind the latest DTLS datagram. Like a browser, it discards those before it. The earlier Go SDK discards them all: it gains the round trip for audio, and nothing for video (476 and 503 ms at p50, against 469 and 476).

## Early join

The first attempt carries a copy of the join as a WebSocket subprotocol. [It had been left out](one-send-path.md), because the SDKs race gateways and a connection that is opening cannot cancel it.
Now the client always repeats the join on the open connection. The repetition proves that it has not given that connection up:

| Risk | Rule |
|---|---|
| A delayed request replaces a later member of the identity | A replacement waits for the repetition. A reload therefore gains nothing. |
| It displaces the connection that won the race, with the same attempt | The owner refuses an early copy of a join that it knows. |
| A far gateway that loses the race gives the member its region | With regions, the copy counts only if the token names one. |
| The client stops while the connection opens | Both SDKs cancel the join on one more connection. |

**Costs.** The token is in a header, which a proxy must not log. Behind a proxy that removes it, Chromium's first attempt fails. A page that closes within the round trip of the upgrade leaves a member until its timeout.
`disconnect()` during the first dial waits for the cancellation, for up to 3 s, where it used to return at once.

## Local read

A linearizable read crosses the regions as a commit does. A join's first lookup now reads the nearest member's own database, which a race every 10 s finds.

| Option (seeds 1 and 2, on top of False Start: 2,283 and 2,046 ms) | First audio, p99 | Commit, p99 | Verdict |
|---|---|---|---|
| The gateway reads the owner, in parallel with its Locate ("Race a join's first lookup with a gateway's read of the nearest store member") | 2,084; 1,876 | 1,522; 1,159 | Adds a read, and does nothing for a new room or section |
| **The node reads it instead of the linearizable read** | 2,001; 1,822 | 1,195; 960 | Chosen |

An outdated owner is like a gateway's outdated route. An outdated absence fails the claim, which now also compares the loss and backup floors. The read counts only if it comes from the store that the node has verified since its latest interruption.
A node without capacity does not use it, so that no refusal rests on it. A region without a store member pays 30 ms for each lookup.

## What stands in the way

- **Loss on the signalling connection.** In `sim` the connection alone takes 0.7 to 1.0 s at p99, and a lost answer adds up to 0.4 s. The emulation charges each lost message a round trip plus 200 ms. It has no fast retransmission, no TLS, no 1 s for a lost SYN and no race over the client's link. It was not changed.
- **A lost SYN with one URL.** A browser opens no second WebSocket to an address while one is opening (RFC 6455, 4.1), and a page cannot see how far that one is. Closing it after four round trips plus 250 ms would gain 100 to 300 ms by our count, less the early join's round trip, and needs a round trip estimate. It was not built. A second URL solves it, as the table shows.
- **The commit across regions:** 190 ms at p50 and 840 ms at p99 in `sim`, where the slowest joins open a section. An offer before the commit would hide up to two of the client's round trips. It needs sessions without a member in the node, the gateway and both SDKs, and was not tried.
