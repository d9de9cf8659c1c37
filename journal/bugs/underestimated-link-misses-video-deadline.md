# An underestimated link misses the video deadline with no rejoin (open)

**Found by** a developer (a model), with `steadycall sim scenarios/all-hands.yaml --seed 921` at commit 0cc959f. Another traced it. It was shown only in simulation, and commit 7f5a4ee was not run.

**Symptom.** After the kill at 120 s, one of participant 173's 8 owed tiles stays paused until 123.021 s, with no rejoin. Its link carries 4 Mbps throughout.

**Cause.** Two steps, from a build that logged the estimate, the egress queue and the watermark.

1. The links speed up together at 117 s, and the node's capped egress then queues packets for up to 23 ms. After the takeover its mean is 21 to 28 ms. That exceeds the
   estimator's jitter margin of about 10 ms, so the packets count as having waited at the receiver's link, and a sample measures only the rate at which they were sent. At 119.56 s, four
   packets in 33 ms lower the estimate to 250 kbps, and every tile is paused. The new owner inherits that estimate. It reaches 619 kbps, and a further sample lowers it to 333 kbps at 121.7 s.
2. `collectTiles` takes the number of owed tiles from 1.2 times the estimate, whereas the promise takes it from the link's true rate. At 333 kbps it awaits one tile, and two play. The term
   then confirms the video watermark, which never falls. The estimate is 2.8 Mbps by 122.6 s, but the last tile is still paused at the deadline.

**How often.** The number of receivers is not the cause. Rooms of 30 with 8 cameras, on links of 4 Mbps with 2 to 4% loss, had these results after a kill:

| Delay outside the links | Runs that miss promise 3 |
|---|---|
| Only an egress limit of 60 Mbps | 0 of 40, and 0 of 120 on links that shift together between 1 and 5 Mbps |
| 40 ms for 500 ms of every 750 ms | 7 of 8, with 17 of 240 receivers. Tiles can still be paused when the run ends, 6 s after the kill. |
| Four other patterns of 25 to 60 ms, with periods of 1.5 to 7.5 s | 0 of 32 |

**Tried and not kept.** `collectTiles` uses the peak estimate for 3 s after a fault of the node's network. With the same rule after a takeover, seed 921 passes with one rejoin.
But the 17 violations above stay 17, and on links that swing independently between 300 kbps and 5 Mbps, rejoins rise from 3 to 41 of 1,200 receivers in 40 runs, none of which had a violation.
[An earlier trial](rejoin-waits.md) of the peak estimate had the same cost.

**Not tried.** The estimator could refuse a cut from a sample whose spacing follows the send times. `classifyDelay` tests that, but needs six gaps, and only holds the capacity at 420 kbps.
Such a change affects the response to every real collapse.

**Later.** The default client now has the fallback stream, whose tiles fit the lowered estimate, and passes 30 of 30 seeds. Without it, 10 of 20 fail. Two attempts, on those 20:

| Attempt | Seeds that fail | Why it was not kept |
|---|---|---|
| The watermark awaits every tile while the estimator sees an external delay | 5 | It only changes some misses into rejoins |
| The estimate's floor under an external delay is 1,200 kbps, not 420 | 0 | It would overload a slow link that is shared, for every client. That cost was not measured. |

**Tests.** `TestTakeoverKeepsTheVideoDeadlineOnUnderestimatedLinksWithoutFallback` is the expected failure, with the spikes of 40 ms in place of the egress queue. Its controls are
`TestTakeoverKeepsTheVideoDeadlineOnUnderestimatedLinks`, with the default client, and `TestTakeoverKeepsTheVideoDeadlineOnFastLossyLinks`, without spikes.
