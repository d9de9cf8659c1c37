# A lost join read as a timeout, and its message got no gap

**Found by** an independent tester (a model).

**How it showed.** The store and an owner were lost with a join and that member's echoed message. An update then took the join's version. The sender left with `timeout`, and the recipient got neither the message nor a gap.

**Cause.** A lost join was recognized only if its ID was issued again or exceeded the version. Only then did its data index count as evidence of a loss.

**Fix.** A member of an earlier [history](../room-history.md) with an ID above the fork leaves with `roster-lost`. The gap needs no evidence.

**Test.** `TestLostJoinWhoseVersionAnUpdateHasTakenEndsAsRosterLost`.
