# A gathered section kept promoting a standby without a relay path

**Found by** a model, as a lead.

**How it showed.** While no UDP crossed between two regions, a section that had left its members' region made a node there its first standby, again and again. A crash of its owner would then have split the call.

**Cause.** The move towards the members first promoted its destination, and only then tested that node's paths to the other sections.

**Fix.** The test precedes the promotion. That delays a planned move of a section by a few round trips.

**Test.** `TestGatheredSectionKeepsAFirstStandbyThatReachesTheOthers` in `internal/sfu/control`.
