# The test that was replaced with the completion of an end

`TestRepeatedEndEmptiesRoomAfterJoinBetweenBatches` needs a join that commits into a half-ended room. The next owner now [completes that end](bugs/interrupted-end-leaves-members.md) first, so its precondition failed.

It keeps every assertion and limit, and first commits one update after the first batch, which is the state that still needs the repetition. Its earlier setup is now `TestRepeatedEndSparesAJoinAfterTheNextOwnerHasCompletedIt`, in which the join starts the next meeting and must survive the repetition.
