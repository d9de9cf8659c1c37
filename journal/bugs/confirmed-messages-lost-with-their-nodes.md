# Confirmed messages were lost with their nodes

**Found by** an independent tester (a model).

**How it showed.** Two members of an idle cluster of 12 nodes sent 512 KB and got every echo. After a crash of the nodes, an offline recipient got 5 of 16 messages and a gap, although the store had survived.

**Cause.** Beyond a node's present share of the byte budget, an entry only named the nodes that had the text in memory.

**Fix.** The commit by reference is deleted, and such messages [wait](../echo-after-text.md).

**Test.** `TestBurstWithinTheDefaultBudgetSurvivesACrashOfEveryNode`, `TestEchoedMessagesSurviveEveryHolder`.
