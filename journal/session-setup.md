> Commit a0b6490 has the code of the passages that it added to this entry ("Not done at first", "The simulator was one round trip too fast", "Four round trips", "The stall at the start of a tile").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/session-setup.md` shows the passages.
> [join-round-trips.md](join-round-trips.md) says how the product has since got the False Start and the early join.

# From the join to the first audio

## Problem

First audio should come within 2 s at p99 in the surge. Runs on separate machines had 1.8 to 2.0 s over all joins, and the report could not show the surge
alone. It now has `join_periods`.

## Where the time goes

In `sim`, with audio-only rooms that fill over 10 s and a third of the clients on the weak links of `full-peak.yaml`. A join takes six round trips: TCP, the
WebSocket upgrade, the join itself, ICE, and two for DTLS. The acknowledgement alone has a p99 of 1.0 s. Of the 55 joins around the 99th percentile, about
half had lost two signalling segments before their offer, each at the cost of a TCP retransmission timeout. We had expected DTLS's timer to dominate.

## Changes

| Change | First audio p99 without | With |
|---|---|---|
| The node repeats each DTLS flight three times, 40 ms apart (5,732 joins) | 1,603 ms | 1,557 ms |
| The node is the DTLS client (4,050 joins, two other seeds) | 1,630 and 1,575 ms | 1,573 and 1,514 ms |

The synthetic client's own timers are unchanged.

**Roles.** As the DTLS client, the node sends its ClientHello with its reply to the first ICE check. The client then has the keys two round trips after
the offer instead of three. It hears no sooner, since the node finishes last, but it is heard and seen one round trip sooner. In `node-cost.yaml`
(`--scale 0.3 --duration 20s`) stall, which is the start of each tile, fell from 0.22% to 0.05%; the 5th percentile of quality fell from 96% to 94%.

The DTLS server chooses the SRTP profile. As we know libwebrtc it prefers AES-CM, which costs six times as much, so the node offers only AES-GCM in this role.
That is why the offer still says `actpass` and the SDKs opt in: other clients keep their role and the AES-CM fallback. Both ends swap the halves of the keying
material, so that standbys, replicas and the checker need not know the role.

## Not done at first

| Option | Why not |
|---|---|
| The join inside the upgrade request. It saves a round trip and two chances of loss. A simulation of 4,283 joins with that round trip left out went from 1,542 to 1,398 ms at p99, half of what we had estimated. | A browser can put it only in the URL or in `Sec-WebSocket-Protocol`, which proxies may log or drop. The proxy of our own NAT test drops it. |
| Starting DTLS before the answer arrives | It helps only when the answer is lost: an estimated 30 ms at p99. |
| Sending before the client's Finished (False Start) | pion exports no keys before the end of the handshake. |

## The simulator was one round trip too fast

Sixty separate machines had a first audio of 1.82 s at p99 with or without the surge, and the simulator 1.54 s. On a lossless link of 100 ms, `load` acknowledged
a join after 312 ms and `sim` after 208 ms. The simulator's network adds the uplink's delay itself, and the two handshakes never passed through it.
So the simulated figures above are about 130 ms too low, and every earlier fault search gave a client that changed gateway one round trip for free.

## Four round trips

Two of the options above were built after all. The scenario has the surge's rooms of `full-peak-light.yaml` at a fifth of their count, about 3,900 joins, and no faults.

| First audio p99 in `sim`, ms | Seed 1 | Seed 2 |
|---|---|---|
| Commit b12ecf3 | 1,696 | 1,663 |
| With False Start | 1,552 | 1,502 |
| With that and the join in the upgrade request | 1,336 | 1,358 |

**False Start.** pion refuses to export or serialize its state before the handshake ends, and exposes only 28 bytes of the server's random value. The node therefore takes the master
secret from pion's key log and that value from the datagram, and compares the result with pion's export at the end. It replicates the session only after that, or after the client's first SRTP packet.

**The early join** is a WebSocket subprotocol, because proxies log URLs by default. The gateway confirms it by selecting the second of three subprotocols, since a proxy that
terminates the connection may select the first without passing the list on. Chromium fails a connection on which none is selected, so only the first attempt has it. That costs one failed dial at a gateway of 7f5a4ee.

The handshake's timers and flight sizes are unchanged: each flight is one datagram, and the node already repeats its own every 40 ms. The acknowledgement alone still takes 870 to 940 ms at p99.

## The stall at the start of a tile

Short runs of `node-cost.yaml` had 0.2% stall, against 0.04% at 7f5a4ee. All of it is the wait for a newcomer's first frame: three of its round trips, the time in which
it applies its first offer, and about 30 ms. A wait counts whole once it exceeds 200 ms. The node had not become slower; the synthetic client had begun to spend a browser's time on that offer.
In `sim --scale 0.3 --duration 12s` the stall was 0.59% with that time, about 49 ms, 0.31% with 26 ms, and 0.12% with none.

The JavaScript SDK now answers the first m-line early, so that ICE and DTLS overlap the rest, and the synthetic client does the same. Its first step takes 15.5 ms, and delays the whole
answer by as much. That keeps Chromium's proportion: 35 ms to the first check, on a machine that needed 110 ms for a whole offer.

| Mean stall of `node-cost.yaml`, % | Before | After |
|---|---|---|
| `sim --scale 0.3 --duration 36s`, seeds 7201 and 7202, this change alone | 0.10, 0.11 | 0.05, 0.05 |
| `load --seed 7302`, b12ecf3 and 9c3d182 | 0.13, 0.13, 0.13 | 0.07, 0.06, 0.07 |
| `load --seed 7301 --duration 36s` on a contended host, b12ecf3 and 4f9c30c | 0.16, 0.17, 0.17 | 0.14, 0.10, 0.10 |

The new timing made three deterministic tests fail. `TestRoomThatSpansNodesKeepsQualityAndSurvivesTakeover` had 0.896 on its four seeds, against a limit of 0.91. Over 24 seeds the
quality was 0.931 before and 0.929 after, so the test was changed to average twelve, with the same limit. The other two passed again after commits on other subjects, one of which raised the limit of the parity test.
The scenario of `TestFallbackStreamsSurviveLossWhileFeedbackIsLate` exceeded its limit on 3 of seeds 0 to 19 before the change, and on 4 after it.
On a third seed, commit 98c5e2c had its first audio after 1,380 ms, and b12ecf3 after 1,735 ms.
