# Nobody was told of data messages that could not be replayed

**Found by** an independent tester (a model), and by reading the documents.

**Symptom.** A member who resumed after the history had expired, or had been lost with all three holders, received the later messages and no notice.

**Cause.** The protocol had no such notice.

**Fix.** `dataGap` takes the position of the missing messages. The SDKs emit `DataLost` and `dataLost`, and the page marks the chat. An expired message is recorded in the state of its own recipients, so nobody else is told.
A claim without a standby adds a gap entry to the log, which reaches every earlier member once. So does an owner to which a client shows an index that it never had.

Telling only those who are behind another member's index was rejected: if the sender has left, nobody is told. Writing messages to the store would stop chat with the store, and load it with values of 32 KiB.

**Cost.** After the loss of all holders the notice also appears in rooms that had no message. It therefore says that messages *may* be missing.

**Test.** `TestOnlyMemberThatMissedExpiredMessagesIsTold`, `TestLossOfEveryHolderIsReportedOnceToEarlierMembers` and `TestStandbyThatTakesOverDuringTheCopyReportsTheGap` in `internal/sfu/control`; `test/browser/chat.test.js`.
