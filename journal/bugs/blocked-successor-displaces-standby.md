# A node with a blocked port displaced working standbys

**Found by** a review (a model).

**How it showed.** Such a room could fail over only once without the store. A blocked standby of a room that got media later was never replaced.

**Cause.** A successor was appointed before anything showed that clients reach it.

**Fix.** It is [verified first](../optional-changes.md#verifying-a-successor), and a standby that reaches no client is replaced.

**Test.** `TestRoomFailsOverTwiceWhenTheStoreFailsWhileABlockedSuccessorIsProbed`, `TestBlockedStandbyOfSignallingOnlyRoomIsReplacedOnceTheRoomHasMedia` and `TestRestartedNodeBecomesAStandbyAfterClientsHaveProbedIt`.
