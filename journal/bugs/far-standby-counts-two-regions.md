# The nearest region inherited nearly all of a lost one

**Found by** the [second run at full size](../full-size-run.md#the-second-run).

**How it showed.** After Europe's loss, America's nodes of two cores went from 147 to 285 participants and were saturated. India's went from 190 to 198, with a third of their CPU idle.

**Cause.** An owner chooses its far standby by the load that the peer would have after the owner's region is lost. The peer reported the calls of all other regions as that inheritance. India stood by for many American calls, so to Europe it seemed full.

**Fix.** A heartbeat's reply counts only the calls of the sender's region.

**Cost.** None for one lost region. Two regions that are lost together can give the third more than before; it then gets everything anyway.

**Test.** `TestBusyRegionsShareTheLossOfAThird`. Before the fix, the nodes of the nearest region would inherit 9 or 10 rooms each, and the others 3 or 4. It has not run on separate machines.
