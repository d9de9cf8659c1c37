# A single large layer stalls at each collapse of its uplink (open)

**Found by** `TestLargeLayerOnASwingingUplinkRarelyStalls`: one layer of 4 Mbps, on an uplink that alternates between 5 Mbps and 300 kbps. [An earlier fix](uplink-overflow-repair.md) shortened each stall.

**Attempt, not kept.** A camera's top simulcast layer waits for 15 s of room after a collapse. The node applied that wait to the sender's whole limit.

| Limit for 15 s after a collapse | Stall in a minute | Delivered video |
|---|---|---|
| None | 3.3 s | 1,449 kbps |
| 3,000 kbps | 2.7 s | 779 kbps |
| 1,500 kbps | 0.63 s | 583 kbps |

**Why not.** It costs 60% of the bitrate, and the test's 0.3 s is still missed: the first collapse has no warning, and one frame of 4 Mbps needs 440 ms at 300 kbps. An application that needs both should send three layers or the fallback stream.
