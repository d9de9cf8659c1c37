# A transaction that etcd refuses was repeated forever

**Found by** a review (a model).

**How it showed.** In a section that got a member ID again after a loss of the store, one transaction put and deleted the same key. The consequences were read from the code.

**Cause.** Every error counted as an unknown outcome. So the writer repeated the transaction every 50 ms, each repetition ended the selection of a store member, and etcd failed the other rooms of its nested batch.

**Fix.** The put replaces that deletion. A refusal is `store.ErrRefused`, keeps the selection, and makes its writer yield the room. A refused batch is halved until only the invalid transactions fail. Validating each transaction first would cost time on every write, and miss an external etcd's own limits.

**Test.** `TestAttemptsOfAMemberIDThatASectionGetsAgainCommit`, `TestRefusedTransactionEndsItsWriter`, `TestInvalidTransactionFailsAloneAndForGood`.
