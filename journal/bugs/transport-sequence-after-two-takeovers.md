# Two quick takeovers stopped video for up to 10 s

**Found by** the fault search of a0b6490 ([room-sections-review.md](../room-sections-review.md#the-eleven-failures-from-seed-170000-on), [room-sections-failover.md](../room-sections-failover.md#what-further-searches-found)).

**Cause.** Both standbys derived their first transport sequence number from a replica of the same owner. With equal numbers, the second matched reports on the first one's packets to its own,
learned a delay baseline that was too low, and withheld video for the apparent queue. With a lower number, the client reported every packet as lost.

**Fix.** A second standby starts 6,144 numbers later. The downlink also discards a baseline that implies a queue longer than the round trip, which covers a step of the receiver's clock too.

**Limit.** The numbers still overlap if the first standby sends over about 3,600 packets as the owner without reaching the second.

**Cost.** None known.

**Tests.** `TestSecondStandbyStartsAfterTheTransportSequenceOfTheFirst` and `TestVideoContinuesAfterFeedbackWithTooEarlyArrivalTimes`, which had no picture in 2 s.
