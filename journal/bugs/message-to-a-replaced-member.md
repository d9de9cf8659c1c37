# `send-data` to an identity answered 200 and reached nobody

**Found by** an independent tester (a model): 22 of 1,200 messages, while their recipient joined again.

**Cause.** The owner chose the recipient from the committed roster, although it had staged that member's replacement. The message committed after the leave, and a leave's gap covered only the messages up to its own transaction.

**Fix.** The request waits while the identity's staged and committed members differ. A leave that is staged later can still pass a message that waits for the budget, since the roster never waits. That member now gets a gap.

**Cost.** One commit for a request that crosses its recipient's join or leave.

**Tests.** `server_data_test.go` in `internal/sfu/moderation`.
