> Commit a0b6490 has the code of this entry. That code is not in the product.

# A quality record for each call

## Problem

A bad call left no trace. The status page explained only a call in progress, and stall was measured only by synthetic clients.

## Who measures

| Option | Verdict |
|---|---|
| Only the client | Not enough. It reports nothing when its link is worst, and bots and older SDKs never do. |
| The node follows each frame to its acknowledgement | Not built. It adds work for every packet. |
| **The node samples each session once a second, and the browser adds what it showed** | Chosen. A packet costs one addition to a byte count. |

A sample counts a tile as stalled if its newest sent frame is too old to be on time, or if the client's feedback has stopped. Sampling has a timer of its own.
I first meant to sample whenever a replica is sent, but replicas are sent when tiles change, which would have overcounted bad moments.

The estimate against the simulator's true mean stall, for 16 rooms of 5 on the links of `peak.yaml`, with calls of 60 s. The thresholds were not tuned.

| Links | Estimate, seeds 1 and 2 | True stall |
|---|---|---|
| All good | 0.08%, 0.12% | 0.00%, 0.00% |
| A third weak | 0.36%, 0.32% | 0.41%, 0.29% |
| All weak | 0.77%, 0.67% | 1.56%, 1.14% |

It does not see a frame that is lost after it was sent, so it is low on lossy links. The histogram therefore labels the node's and the browser's figures apart.

The browser measures gaps with `requestVideoFrameCallback` on the elements that play. The freeze counts of `getStats` were rejected, because a slot
changes its member and a tile may be merged from two slots. The browser's figure counts gaps of over 200 ms, but not the delay of a frame.
Its audio loss is the share of concealed samples, leaving out silence.

## Where it is kept

The record is part of the member's replicated state. Standbys also keep the records of members who have left, until their events are delivered, since a
next owner repeats those events from a log that does not hold them. A crash loses the samples since the last replication, at most 5 s.
In the first browser test the call's duration was 4 s short for that reason, so a standby now adds the time since it received the record.

## A stall needs evidence against the downlink

A browser test failed once because the member on a perfect link was told that their downlink was too slow. Any late tile whose sender still delivered frames had counted against
the downlink, also when those frames were themselves late. So had 200 ms without feedback. The downlink is now named only if it is lossy, queued, far away or silent for 400 ms,
or if the node has stopped the stream. That test then passed 18 of 18 runs.
