# A partition overruns slow links

**Found by** the search, as 111% on one seed, and listed as [two owners that both send](two-owners-exceed-the-estimate.md). That guess was wrong: the receiver in that run had one owner throughout.

**How it showed.** On downlinks of 320 kbps, every partition of a zone broke promise 4, by up to 123%. Without a fault the highest window was 104%.

**Causes,** from the bytes of each source in steps of 250 ms:

1. Both standbys had lost the owner, and renewed their evidence every 500 ms. Each check was repeated every 20 ms until its response came, which at a round trip of 160 ms is 22 kbps from each.
2. The owner filled the link to 97% with duplicates, beside those checks, and beside the beacons (13 kbps) and path probes (2 × 28 kbps) of a superseded owner and its standby.
3. A takeover adds about 9 KB of checks and doubled audio, which is 12% of such a window. The new owner's video waited only for the old one's.
4. The checker compared a window with the last estimate of each 250 ms, not the highest. A collapse in the window's first interval gave a false 112%.

**Fixes.**

1. A standby repeats a renewed check only when its response is overdue. Its first check, which a takeover waits for, is unchanged.
2. For 4.5 s after a standby falls silent, or after a takeover from a node that has not exited, duplicates leave 80 kbps free. No layer is lowered.
3. On a saturated link the new owner's video also waits for the time that those 9 KB take, less the 90 ms that a window has to spare.
4. `Sample.MaxEstimateKbps`.

Runs over 110%, and the highest window. The rooms have 16 members on 320 kbps, with 100 to 200 ms of round trip.

| Seeds 1 to 60 | Zone partition | `isolate-peers` | The search's schedule |
|---|---|---|---|
| Before, with fix 4 | 60, 123% | 49, 120% | 3, 113% |
| Fix 1 alone, before fix 4 | 29, 128% | 51, 118% | 5, 113% |
| Fixes 1 and 2 | 21, 120% | 33, 117% | 0, 108% |
| All | 7, 113% | 1, 113% | |
| **Seeds 401 to 480, which tuned nothing: before** | 80, 122% | 66, 118% | 3, 111% |
| **After** | 1, 112% | 0, 109.8% | 0, 106% |

**Cost.** Fix 3 delays video by 160 ms at 290 kbps, 10 ms at 700 kbps and nothing from 800 kbps, unless the old owner has exited. Mean stall in 14 s on seeds 201 to 280 went from 5.9 to 4.9% in the partition, 2.3 to 2.5% with `isolate-peers`, and 2.6 to 2.9% with a pause. Rejoins went from 243 to 206. A cut of `peak.yaml` without a fault is identical.

**Not kept.** Limiting a standby's first check to five requests as well gave 27 and 32 runs instead of 29 and 51, but slows the evidence for a takeover on lossy links. A reserve in the limiter itself would be strict, but stalls video where the fill gives way for nothing; it was not built.

**What that left.** A superseded owner takes its clients' departure for loss, and measures their paths together with its standby. Those probes exceed what the duplicates can give up if the layers fill the link. The same round finds one-way faults, so it cannot simply be skipped.

**Second fix.** The probes were only one cause. On a saturated link the limiter's headroom stays at the 5 to 7 KB that video and duplicates leave, so each window is full when the other nodes' 9 KB arrive.
A leaky bucket for the duplicates cannot know that. In one trace the old owner sent 6.6 KB of them in the 250 ms after its sender had left.
For the same 4.5 s, sharp video, duplicates and probes now leave 9 KB more in the limiter. Audio and fallback streams do not.

| Seeds 0 to 59 of both faults, 12 s | Runs over 110% | Highest window |
|---|---|---|
| Before | 7 | 113.8% |
| No path round for a room with a failed standby (not kept) | 5 | 112.9% |
| The reserve for duplicates and probes only | 1 | 111.5% |
| **And for sharp video** | 0 | 107.1% |

**Its cost.** Mean stall went from 5.5 to 6.0% in the partition, and stayed at 3.0% with `isolate-peers`. No run missed promise 3. [Another entry](playout-delay-oscillates.md) has the peak and the presenters.
Each node still has its own limiter, so this is a margin and no proof.

**Open.** A long search found five schedules of 2 to 7 faults with 110.5 to 117%. Two pass since the second fix, and three do not. They fail on at most 1 of 24 other seeds.
In one, a superseded owner kept sending about 170 kbps to clients that had been silent for over a second. In another, other nodes sent about 50 kbps of control traffic, 6.5 s into a partition, to a client whose owner had no reserve.
The third has two successors of one owner, and was not traced. A simpler schedule with the first one's faults passed on 24 seeds. No fix was tested on them.
`TestNodesTogetherStayWithinTheEstimateThroughOverlappingFaults` is the expected failure.

**Tests.** `TestNodesTogetherStayWithinTheEstimateOfASlowLink`, `TestStandbyRepeatsARenewedCheckOnlyWhenItsResponseIsOverdue`, `standby-checks-exceed-the-estimate.yaml` and `path-probes-exceed-the-estimate.yaml` of the search.
