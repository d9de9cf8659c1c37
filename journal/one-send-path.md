# One send path, and a joiner's first picture

Figures are from `sim`, in percent, unless they name a browser.

## One send path

[The port](media-port.md) kept two send paths and two modes of the estimator, because sending by deadline raised the stall of clients without a fallback stream.
We had blamed the predictive estimator. Switching the eight differences separately showed two other causes. Rooms of 2 to 12 on the peak's links, without the stream, four seeds:

| Path | Stall, weak links | Worst 1% |
|---|---|---|
| Paced | 4.20 | 8.3 |
| By deadline | 8.96 | 20.2 |
| And no layer is kept beyond the budget | 7.86 | 17.6 |
| And duplicates of sharp packets wait behind frames | 4.75 | 10.2 |
| Instead, no duplicates of first transmissions | 3.91 | 8.4 |
| **Instead, those only while the estimate is 1.4 times the demand** | 3.95 | 8.3 |

Without any such duplicates, a fast link of 250 ms with 6% loss stalled for 7.2%, against 3.0 paced and 2.8 now. Both rules now depend on the tile, not on the client.

`peak.yaml` with 23 rooms for 120 s, on seeds 101 to 104, which tuned nothing. The later builds also have the changes of [the tail](tail.md), and that of the last column other work on the allocator.

| | Without the stream: ed375955 | Now | With it: ed375955 | 22e6a152 |
|---|---|---|---|---|
| Stall, worst 1% | 8.95 | 9.01 | 2.44 | 2.38 |
| Weak links: stall | 3.81 | 3.47 | 0.70 | 0.69 |
| Weak links: quality, mean / p5 | 60.6 / 47.5 | 62.0 / 48.0 | 54.6 / 40.2 | 55.0 / 40.3 |
| Underruns | 3.9 | 4.9 | 4.0 | 4.0 |

## Two rewinds

**After a takeover** the node answered a picture loss by replaying its cache under new timestamps. It cannot tell a browser that discarded the keyframe from a client that has a picture.
It now retransmits the same packets, which only the first needs and the second discards. A second request gets a new keyframe. Always requesting one could exhaust the sender's limit.
`TestPictureLossAfterTakeoverIsRepairedWithoutARequestOrARewind` replaces `TestKeyframeThatBrowserDiscardsAfterTakeoverIsRepeatedFromCache`, whose client had a picture and expected the rewind.

**At a sender's start**, one run of an experiment paired an upper layer's late first keyframe with the lowest layer's second, and went back by four frames.
A capture time that comes from arrivals is an upper bound, so pairing may no longer raise it. Stall and quality did not change.

## The first picture

| Change | Measured on | Before, after |
|---|---|---|
| Keyframes are requested during the handshake | Go SDK, good links, 8 untuned seeds | Median 276, 254 ms; p99 455, 411 ms |
| An estimate that is still rising starts no fallback stream, unless a packet is lost | The same | 30.6, 26.4 keyframes a sender-minute |
| The browser first answers one m-line. The handshake completes, and the node holds its keys until the whole answer | Chromium, one run each | Median 558, 484 ms |
| An element loads a placeholder track | The same | Keyframe to picture: 99, 77 ms |

Chromium ran with two senders on four cores of a busy machine, in the `join` benchmark with stays of 1.8 s. Alternating medians of three seeds were 521, 646 and 785 ms at ed375955,
and 497, 439 and 623 ms at 22e6a152. In the last run the load average reached 84, and most tiles had no 720p within the stay. The goal of 400 ms is missed there, and an idle machine was not measured.

Two parts of [commit a0b6490](first-picture.md) were not ported. False Start gains a browser nothing now, since its handshake ends before its negotiation.
The join inside the upgrade request would save one round trip. But the SDKs now race gateways, each of which would execute that join, and a connection that is still opening cannot cancel it.

## Expected failures that remain

| Test | Cause |
|---|---|
| Keyframes of fallback clients: 49.9 a minute against 48 | 5 of the 28 are the fallback stream's, of one packet. The rewind is gone. |
| Layer switches of fallback clients | Falls to the fallback stream of 30 to 200 ms, on a link that 720p fills |
| A size limit of every node | One camera of a peer's room still passes, so that peer has no suspicion, and a room moves there |
