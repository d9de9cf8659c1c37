# Steering the uplink

## Problem

A sender on a swinging, lossy uplink stalls every receiver at once. Left alone, Chromium 156 on a link that steps 5 Mbps,
300 kbps, 2 Mbps and 600 kbps every 6 s kept sending 1.5 Mbps in the second second after the drop. Its estimate then stayed
at 150 to 330 kbps for 40 s, through the 2 and 5 Mbps steps.

## Designs

All rows are simulations of rooms of two and four whose weak members have uplinks of 300 kbps to 5 Mbps with 2 to 8% loss, and
fast downlinks. Figures are percentages; the downlink code also changed a little between rows.

| Design | Weak stall | Weak quality | Good quality | Worst 1% stall |
|---|---|---|---|---|
| REMB from the node's measurement, true feedback | 3.66 | 45.8 | 66.7 | 19 |
| REMB, feedback without loss and queue delay | 4.13 | 54.9 | 66 | 18.5 |
| Encoder caps by signalling, feedback without loss only | 1.70 | 45 | 68 | |
| Encoder caps, feedback without loss and queue delay | 1.49 | 56.6 | 76 | 12 |
| The same, with a 15 s wait for 720p, a cut to 30% on overload, and NACK probes | 1.13 | 61 | 87 | 6.5 |
| The same, without uplink FEC | 1.03 | 65.4 | 91.6 | 4.4 |
| Without FEC and without NACK probes | 0.67 | 47 | 75 | 4.5 |

REMB alone fails because it is also the pacing rate: whatever the encoder has already produced then waits in the pacer, for up
to 2.5 s. Capping the encoders and leaving the pacer fast avoids that. The floor of 280 kbps came from a fault search, in which a
REMB of 50 kbps after an outage left video nothing beside the audio for 3 s.

Without probes a sender that is held to one layer sends single-packet frames, which measure nothing, and it never returns.
That is the smoothest row and the worst picture.

## What real browsers showed

The scheme worked in simulation, and then held Chromium at 447 kbps on a steady 5 Mbps link with 5% loss.

- The first guess was that the initial probes were lost, which the simulation also showed: a sender then climbs from 300 kbps
  at 8% a second. `x-google-start-bitrate=1000` cures that, and by itself changed the simulated means by less than their noise.
  Chromium then reached 720p, but its estimate stuck at 2.07 Mbps.
- That figure was 1.5 times an acknowledged rate of about 70% of what it sent. Omitting a lost packet ends a feedback packet, the node put
  all of those in one datagram, and libwebrtc keeps only the last of each datagram. With one in each, the estimate was 4.8 Mbps.
- Reporting lost packets as received would need no split, but libwebrtc drops acknowledged packets from its history, so they could not be
  repaired. For the same reason the NACK probe found only about half of its packets. Feedback now comes every 250 ms while probing, which
  returned 0.6 to 0.9 points of quality.

The synthetic sender had been kinder in both respects, and now shares them. On the stepping link the receiver was frozen for 6.9% of
96 s under the first design and 2.1% of 72 s under the last, and 1.4% of 36 s with a Firefox sender. Those are single runs on a busy
machine. Firefox did not regain 360p within the 2 Mbps step.

## Tuning

Rooms of two and three, mean of four seeds. Differences under 0.05 in stall or 0.5 in quality are noise.

| Change | Weak stall | Weak quality |
|---|---|---|
| Start | 0.73 | 87.1 |
| REMB to its floor on overload | 0.71 | 87.4 |
| And queue thresholds of 8 and 20 ms, from 20 and 40 | 0.62 | 85.7 |
| And a draining threshold of 10 ms, with the pacer left fast | 0.68 | 86.2 |
| Alone: probes every 350 ms, from 700 | 0.69 | 87.7 |
| Alone: layers start at 55% after 200 ms, from 65% after 500 | 0.80 | 88.3 |
| Chosen: floor, 10 and 20 ms, probes every 500 ms, start at 60% | 0.68 | 86.7 |

On the first table's rooms, a wait of 4 s for 720p instead of 15 s gave 3.4 points of quality and raised the worst 1% of audio loss from
1.5 to 2.1%. Giving the encoders 95% of the estimate instead of 80% doubled the keyframes and gained nothing.

## Links that the tuning had not seen

| Uplink | Fault | Stall before, after | Quality before, after |
|---|---|---|---|
| Policer | It shows no queue, and its drops are not learned as background loss, so steering never started while the feedback hid the loss. Raw loss now starts it. | 98.8, 4.1 | 8, 89 |
| 40 ms of jitter | The 15 s wait for 720p applied to every steered link. It now needs a real shortage first. | 0, 0 | 87, 99 |

Beside a TCP upload with a 300 ms queue the stall is still 17 to 20%: the queue alone makes frames late.

## FEC on the uplink

Chromium answers any reported loss with FEC, for 10 s, and takes up to half of its rate for it. That hurt on swinging links, so
uplink FEC was removed (commit 71f1b58). Lossy links with plenty of room then stalled more, since a packet whose retransmission is also
lost arrives 350 to 550 ms after capture. FEC came back with a switch that the browser already has: the loss in receiver reports.

| Lossy uplink, mean stall of its members | No FEC | FEC when there is room |
|---|---|---|
| 8 Mbps, 60 to 160 ms RTT | 0.31 | 0.10 |
| 8 Mbps, 200 to 300 ms RTT | 20.9 | 8.9 |
| Swinging | 0.63 | 0.63 (audio loss 0.14 to 0.17) |

Of 107 packets that the node recovered from Chromium's and Firefox's FEC in one call, 81 also arrived by retransmission, and all 81 were identical.

Not built: reporting a false, short RTT so that the sender answers repeated NACKs with duplicates. The same RTT sets its NACK interval
and jitter buffer as a receiver.
