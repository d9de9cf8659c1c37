# The docs understated how long ended rooms lack copies after a start

**Found by** an independent tester (a model). With 8,000 ended rooms, a wipe of the store and two kills 14 s after the start lost 2,511 rooms. At 27 s they lost none.

**Cause.** The docs gave only the 5 s before a node loads its share. `replenishCopies` then sends at most 1,000 rooms every 2 s, since more delay heartbeats.

**Fix.** The docs give the rate and that measurement. The code is unchanged, so there is no new test. The loss itself is the README's first known issue.
