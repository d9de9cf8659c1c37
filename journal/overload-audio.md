# Audio keeps its CPU to the last

## Problem

With no takeover at all, nodes with two to three times their load lost 10 to 60% of the audio. The socket overflowed, and stayed so even with every tile paused.
Figures are single runs of `sim` on nodes of 0.1 cores, which carry about 35 members with cameras at full quality. They give the audio that the node lost or delayed.

| Scenario | Load |
|---|---|
| Burst, which is `scenarios/twice-the-load.yaml` | 72 members on each node within 2 s |
| Triple | The same with 108 |
| Failures | Three of six nodes fail within 5 s, which leaves 72 to 120 on each |

## Steps

| Step, each on top of the last | Burst | Triple | Failures |
|---|---|---|---|
| Before; the last two over 40 s and with all causes of loss | 9.9% | 62% | 15.4% |
| The level follows a backlog at once. A small node measures its cost of a session. | 1.1% | 16.3% | 14.7% |
| Session starts and ICE restarts wait for the workers. A rejoin on a working path restarts nothing. | 1.2% | 3.3% | 13.8% |
| No NACK during a backlog | 0.5% | 1.5% | 1.7% |
| The mean wait instead of the least, over three intervals; and later detector changes | 0.05% | 0.5% | 1.2% |

The third step was the surprise. The node requested every packet that its own socket had dropped, and the retransmissions were then three times the video.

The second step moves loss to the newcomers. Waiting for their first session costs them 2% of the burst's audio and 9% of the triple's, in runs of 30 s, and the report counts that as audio loss.
On two untuned seeds with mixed rooms and weak links, over 60 s, the node lost 0.01% and late joins 0.7 and 1.1%.

## Real processes

Four nodes on one core of a busy machine, beside busy loops for 20 of 45 s. Mean audio loss; no run but the first has a takeover.

| Code | 80 members, 32 loops | 220 members, 8 loops |
|---|---|---|
| a844f4a3 | 20.6% | 10.6% |
| The least wait | 0.3, 5.3 and 4.0% | 1.0% |
| The mean wait over two intervals | 2.8% | 0.07% |
| **The mean wait over three** | Not run | 0.8% |

A thread that waits for a core empties its socket in each pass, so its least wait is short. With 32 loops the result follows the machine: a packet cost 7.1 µs in the run with 0.3%, and 10.6 to 11 µs in the others.

Two intervals were better in overload, and worse below it. With 300 members on one core, 69% busy, quality fell from 93% to 85% in one run, probably at garbage collections. With three it was 92 and 93%.

## What remains

- Paused tiles hold the video watermark, so most clients of such a node ask for a rejoin once. That is now a repeated offer, without an ICE restart.
- Senders keep their lowest layer while every tile is paused, which is about a quarter of the remaining packets. Stopping it would raise the limit of about 3.3 times the load.

## After the loss of a zone

Joins were refused at 70 to 80% of the survivors' limit, because each kept its reserve for a further failure. No reserve is kept now while every watched peer of a zone is lost: 18 and 24 refusals became none.

The slow joins were those that tried the lost zone's gateway, which costs the SDK's timeout of 3 s. A second dial after 1 s took the p99 from 3.2 to 1.2 s (its commit was on a branch that has not been kept).
It was dropped for the SDKs' race among gateway URLs, which does the same after 150 ms. A client with one URL still waits 3 s.
