# After a delay spike, the node overran a policed link

**Found by** an independent tester (a model), as a regression of the rule for external delay. With a spike every 15 s, the node sent 490 kbps into a policer of 300 kbps, and the viewer rejoined.

**Cause.** For 15 s after a spike the capacity was raised to 420 kbps, even directly after a cut for excess loss. Only a queue could end that, and a policer has none.

**Fix.** The rule does not apply while the link counts as policed. One run of the tester's case then sent 241 kbps, without a rejoin.

**Cost.** Video was frozen for 12 s of that minute, as in commit 7f5a4ee, against 8 to 11 s before the fix.

**Test.** `TestPolicerLowersEstimateAfterAnExternalDelay`.
