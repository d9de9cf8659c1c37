# FEC on the downlink

## Problem

The downlink repairs by retransmission from transport feedback, and spends spare budget on duplicates of base-layer packets. A
duplicate protects one packet and an FEC packet a whole frame, so FEC should be the cheaper redundancy.

## Design

ULPFEC, because both Chromium and Firefox decode it. A base-layer frame of 2 to 40 packets is wrapped in RED and followed by its FEC
packets, if the budget has room. Browsers decode by peeling, so each media packet is covered by its own pair of FEC packets: any two
losses are then recoverable while the pairs last.

## Measurements

Simulated links have 2 to 8% loss in bursts of two. The factor is FEC packets for each expected loss.

Mean stall of receivers, one seed:

| Factor | Swinging, 60 to 160 ms RTT | Steady 1 to 5 Mbps, 200 to 300 ms RTT |
|---|---|---|
| None | 5.09% | 14.06% |
| 3 | 5.68% | 13.43% |
| 6, with more budget | 6.49% | 12.68% |
| 6, in place of duplicates | 5.85% | 14.23% |

Steady links of both kinds, mean of four seeds:

| Factor | Stall attributed to downlink loss | Quality at 60 to 160 ms RTT |
|---|---|---|
| None | 2.35% | 88.8% |
| 4 | 1.76% | 87.6% |
| 8 | 1.63% | 87.2% |
| 8, single-packet frames too | 1.67% | 87.0% |
| 6, the middle temporal layer too | 1.74% | 87.7% |
| 14 | 1.49% | 86.1% |

The guess that FEC would beat duplicates was wrong on short links. A retransmission is in time there anyway, ULPFEC packets must follow
their frame directly and so share its bursts of loss, and on a swinging link every extra byte deepens the next collapse.

## Decision

Factor 4, only from 180 ms of round trip, beside the duplicates. Frames whose payloads exceed 1,120 bytes get none, since their FEC packets
would pass 1,200 bytes; smaller payloads for everyone would have cost packets on all other links.

Browsers do not count ULPFEC in their video statistics. To check recovery, a test build withheld the second packet of every protected frame
and refused its retransmission. After 377 such frames, Chromium and Firefox had decoded at least 98% of their frames, with no PLI.
