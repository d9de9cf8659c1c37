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

## Not done

| Option | Why not |
|---|---|
| The join inside the upgrade request. It saves a round trip and two chances of loss, an estimated 300 ms at p99. | A browser can put it only in the URL or a header that proxies log, and resume tokens do not expire. |
| Starting DTLS before the answer arrives | It helps only when the answer is lost: an estimated 30 ms at p99. |
| Sending before the client's Finished (False Start) | pion exports no keys before the end of the handshake. |
