# Delay spikes paused video on a fast link

**Found by** two runs on 400 machines, in which tiles stayed paused on good links. [delay-spikes.md](../delay-spikes.md#a-delay-that-our-packets-do-not-cause) has the reproduction and the options.
With spikes of 200 ms every 1.5 s on a downlink of 20 Mbps, a 180p tile stalled for 66% of the time, and its viewers rejoined.

**Cause.** Under a rising delay every packet seems to have queued, so each sample of the capacity is below the rate that was sent. Each cut caused the next, down to the floor.

**Fix.** The spacing test of that entry, and nothing else of it. If delayed packets keep the gaps with which they were sent, the capacity stays at 420 kbps or more.

**Cost.** The figures compare builds without and with this fix and the others of [the same list](../bugs-of-the-refused-work.md), on one seed each.

| `sim` | Mean stall | Mean audio loss |
|---|---|---|
| `peak.yaml --scale 0.2` | 1.73%, 1.75% | 0.20%, 0.20% |
| `difficult-links.yaml --duration 100s` | 5.42%, 5.53% | 1.42%, 1.50% |
| `rfc8867.yaml --duration 100s` | 2.37%, 2.22% | 0.07%, 0.07% |

The run on 400 machines was not repeated, so this is a cause of its symptom, and not proven to be the one.

**Test.** `TestVideoPlaysThroughDelaySpikesOfAFastLink`.
