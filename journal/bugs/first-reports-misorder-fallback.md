# A fallback frame followed a newer sharp one after the first sender reports

**Found by** seed 94060198 of the fault search, as a rewind of 33 ms in a new session.

**Cause.** Until its first sender report, a layer's capture times are its fastest arrivals. The tile began on a layer whose only keyframe had been 140 ms late, and changed to the lowest layer, which was mapped onto that timeline.
The reports then moved the first layer's clock. The lowest layer's next base frame jumped by 132 ms, and the fallback stream, which starts with the reports, had the new mapping at once.
So its frames had later timestamps than sharp frames that were newer.

**Fix.** When a tile changes between clocks that no reports relate, its timeline adopts the new one. The reports then move nothing, and the fallback stream is exact against the layer that plays.
Fallback frames from before that change are hidden, since their order among the first layer's is unknown.

| Rejected on paper | Why |
|---|---|
| Hide the fallback until the sharp stream has been mapped again | It keeps the jump, which a browser's jitter buffer sees as 132 ms of delay |
| Change no layer before the reports | A sender that turns its upper layer off would freeze the tile |

**Result.** Of 100 variants of the seed, with each fault moved by up to 30 ms, 14 failed before and none after. `peak.yaml --scale 0.05 --duration 40s` has the same stall, pauses and joins on seeds 1 and 2.

**Tests.** `TestFirstSenderReportsMisorderNoShownFrame`, and `fallback-slot-rewinds-in-new-session.yaml`.
