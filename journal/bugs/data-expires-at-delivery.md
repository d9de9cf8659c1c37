# A data message that had waited 60 s expired at its delivery

**Found by** an independent tester (a model), from reading, and reproduced in virtual time. A message waited 75 s without a standby or the store. A member who was offline for 15 s around its delivery never received it.

**Cause.** The 60 s of retention counted from the acceptance.

**Fix.** They count from the delivery. A standby restarts them for the entries that it holds as pending, and keeps the owner's age for those that it copies later, so a move does not renew the history.

**Cost.** A message is kept longer by the time for which it was pending. The 4 MiB limit is unchanged.

**Test.** `TestDataRetentionCountsFromDelivery` in `internal/sfu/control`. It has no separate case for a standby that holds a pending entry for 60 s.
