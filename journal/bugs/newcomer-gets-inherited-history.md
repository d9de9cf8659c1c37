# A newcomer received the history that a claim had fetched

**Found by** an independent tester (a model), in a random run with 32% loss between two zones. A newcomer received messages that were 54 s older than its join.

**Cause.** The join committed, but its owner never got the store's reply. Another node claimed the room without a replica, and fetched the old owner's log.
It took each member's first index from that owner's list, which lacked the newcomer, so the newcomer's index stayed at the start of the log.

**Fix.** A member whose ID exceeds the source's roster version starts after what the source has delivered. The source cannot echo after the claim, and nobody had acknowledged the join before it.
The source's pending messages still reach the member, since one may have been sent after the acknowledgement.

**Cost.** None known.

**Test.** `TestInheritedHistorySkipsMemberThatThePreviousOwnerNeverSaw`.
