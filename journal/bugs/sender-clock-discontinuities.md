# A long pause or a clock step of a sender corrupted its timing

**Found by** independent testers (models), by reading and in a unit test.

**How it showed.** A camera that was off for 6 h 38 min returned with timestamps that almost stood still. A backward step of the wall clock of a sender by under 5 s made its media look old for hours, which disabled repair.

**Cause.** Timestamps were unwrapped to the nearest value, whatever time had passed. The clock offset rose by only 0.2 ms a report.

**Fix.** After an hour without a timestamp, the elapsed time guides the unwrapping. When the two clocks of a sender report disagree by over 100 ms and its arrival agrees with the RTP clock, the step is undone for all streams of the sender.

**Cost.** None.

**Tests.** `TestTimestampsAdvanceAcrossHoursWithoutAPacket`, `TestStepOfTheSendersWallClockDoesNotMoveCaptureTimes`.
