# A backlog within the byte budget was stored by reference

**Found by** the fault search, seed 810061: a partition of 2 s, then a drain of every node, with messages of 3,000 bytes. A member lost committed messages, and got a `dataGap`.

**Cause.** The backlog had exceeded the node's byte tokens during the outage, so the owner copied it to a standby. When the store returned, the budget covered the whole backlog.
But an entry takes the form that commits more messages, and the reference (87 messages) exceeded the 256 KiB of one inline entry. Every holder exited about 0.1 s later, with the texts.

**Fix.** `getDataLimits` allows a reference only while the backlog exceeds the budget, which is also the condition for copying it. Otherwise the backlog takes several inline entries.

**Not tried.** No reference whenever the budget covers one full entry: that would add store traffic under overload. No reference while the owner drains: that would throttle senders in
each rolling restart, and would not save the texts that were referenced before the drain.

**Remains.** Beyond the budget, a drain of all holders at once loses referenced texts, with a `dataGap`. A drain does not write them to the store.

**Test.** `backlog-referenced-within-byte-budget.yaml` in `TestPastFindingsStayFixed`.
