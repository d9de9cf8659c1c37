# A Go camera without room for FEC stalls on a lossy uplink

**Found by** an independent tester (a model). It is open.

**How it showed.** A Go camera without temporal layers, on an uplink of 3.8 to 4 Mbps with 4% loss and a round trip of 120 to 160 ms, stalled 27 to 45% of the time on real processes. Stall here is the gaps over 200 ms between the arrivals of frames.

| Stall in virtual time, by round trip | 2.5 Mbps | 3 Mbps | 3.9 Mbps | 5 Mbps | 8 Mbps |
|---|---|---|---|---|---|
| 90 ms | 5% | 8% | 3% | 2% | 0% |
| 120 ms | 4% | 6% | 6% | 1% | 1% |
| 160 ms | 39% | 38% | 37% | 5% | 0% |

**Cause.** The node gives the budget to the top layer first, and reports loss only with 30% to spare, so the camera sends no FEC below about 5 Mbps. Each frame references its predecessor, so every loss stops the picture for a retransmission.
With three temporal layers and a viewer that accepts reordering, the same links stalled 2 to 3% at 90 and 110 ms.

**No fix was tried.** Reserving room for FEC would lower the quality on every lossy uplink, and needs a sweep of its own.

**Test.** `TestCameraWithoutRoomForFECRarelyStallsOnALossyUplink` is the expected failure.
