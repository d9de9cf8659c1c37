# Draining nodes exited with the last copies of a room, although the store had just failed

**Found by** the extended search, seed 592. Both nodes drained, every store disk was wiped 250 ms later, and the roster was lost.

**Cause.** A drain ended after one successful read of the store. The unregistration that followed timed out, and its error was ignored.

**Fix.** After a failed unregistration, a node that holds copies waits for the store again, within the drain's 20 s.

**Cost.** A drain can take its whole 20 s when the store fails.

**Test.** `wipe-before-drain-unregisters.yaml` in `TestPastFindingsStayFixed`.

**Remaining report.** The whole schedule of seed 592 now keeps both rosters, but the search still reports it. A newcomer claims one room first, so its versions skip ahead, and the
earlier member gets a new roster in `joined`, as the protocol specifies. The checker records only a member's first roster, and reports that skip as a gap.
