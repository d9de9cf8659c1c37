# A move of the store by copying counted as a loss if the running node was drained

**Found by** an independent tester (a model), in 5 of 10 moves.

**How it showed.** Earlier tokens got `token-expired`, and the new generation then waited for the same node.

**Cause.** A restart does not await a drained node without rooms, since it can have changed none. For a copied store, the end of that wait means a loss, and the node was the only process that could verify the copy. A gateway dialled it only every 20 s.

**Fix.** A copied store awaits every node that is not retired, as the generation after its loss would. A gateway dials the inactive nodes throughout a wait.

**Test.** `TestCopyThatOnlyADrainedNodeCanVerifyKeepsItsGeneration`.
