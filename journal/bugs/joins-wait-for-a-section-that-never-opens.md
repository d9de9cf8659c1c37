# Joins wait for a section that never opens

`search --requests --spread --regions --audience`, seed 209100295, ended with two joins that had waited for 48 s, and for 36 s after the last repair. No acknowledged join was lost. It was traced by a developer (a model) from the servers' logs.

| Cause | Fix | Test |
|---|---|---|
| A section's claim committed, and its node got no reply. The header then named an owner that had never opened the section. The writer doubts a stored owner only in its second lookup, which went to another node. Every other peer was unreliable for two minutes after its fault, so there was none, and each new opening repeated the first lookup. | Without another node, the second lookup goes to the same one. | `TestOnlyPeerClaimsASectionWhoseStoredOwnerIsGone` |
| Joins take section 0 once no opening is allowed, in their region or in any. Each attempt outlasted the other's retry interval of 1 s, so the two alternated. | A failed attempt in any region restarts the regions' intervals. | `TestJoinTakesSectionZeroIfNoOpeningSucceeds` |

The scenario is `section-claim-with-unknown-outcome.yaml`. The fix also changes its timing, so the two tests are the evidence: each fails without it.

Doubting the owner in the first lookup was not chosen, since it adds a commit to every opening.

The [3 of 849 joins](../silence-reports.md#needless-takeovers-in-a-partition) that waited after a partition may have the same cause. That is not shown: the run of `load` was not repeated.
