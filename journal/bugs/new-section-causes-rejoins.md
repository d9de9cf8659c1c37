# The opening of a section made recent joiners rejoin

**Found by** a [simulated town hall](../town-hall.md), in which 22 of 600 members rejoined in a burst without a fault, on good links too.

**Cause.** A section reports its term, whose end comes from the control loop's proof. That is up to 50 ms older than the section's first packet, so the first reports end before their start. The other sections took the second of them for the end of a failure.
If the new section had a camera, each receiver then needed a new picture on every tile. The members who had just joined another new section still lacked one tile's first picture, and rejoined at their video deadline.

**Fix.** A restart needs an earlier term that has lasted. A first attempt compared the starts of two reports, and changed nothing: the conversion between two nodes' clocks moves a start by a fraction of a millisecond.

**Result.** 600 members, three quarters on weak links, join over 15 s on 11 nodes in three regions. In 22 s they had 25 rejoins before, and 4 after.

**Open.** That tile had no picture for over 3 s in the new section, which was not traced. Nor were the 150 rejoins after a planned move among 10,000. Neither restarts ICE [any longer](../harmless-rejoins.md).

**Test.** `TestFirstTermOfASectionIsNoRestart`.
