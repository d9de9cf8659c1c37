# A standby that could not send counted as protection, and a drain chose it

**Found by** the work on [gray failures](../gray-failures.md#what-went-wrong-on-the-way) at a0b6490, and reproduced in `sim`.

**Cause.** A standby's path stayed checked while any packet arrived, and the clients' own checks still did. A drain took the first live standby, whatever it reached.

**Fix.** A standby's path needs a response within 5 s. A move passes over a standby that has had 3 s and reaches no client, if the other one reaches some.

**Cost.** A standby loses a path whose responses take over 5 s.

**Tests.** `TestStandbyLosesPathWhoseChecksAreUnansweredAlthoughRequestsArrive` and `TestStandbyThatCannotSendToClientsIsPassedOverByADrain`.
