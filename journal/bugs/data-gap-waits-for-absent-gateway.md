# A newcomer's `dataGap` waited for a gateway that never returned

**Found by** an independent reviewer (a model). A partition hid a room's three holders and a gateway. A member joined after the 30 s wait, the old owner echoed 15 more messages, and that side then died.
The newcomer lacked them, and was told only after 574 s.

**Cause.** The notice required an answer from a holder, or the return of every gateway. An absent gateway is forgotten after 10 minutes.

**Fix.** While the silent holders may have a gateway, the owner sends `dataGap` 30 to 45 s after a join, as it did for the earlier members. The later notices are unchanged. In the reviewer's script it arrived 29 s after the last lost message.

**Cost.** After the crash of all holders and a gateway, which looks the same, joins cause needless notices for up to 10 minutes, at most one in 30 s for each owner. A member who leaves sooner is not told.

**Test.** `TestNewcomerGetsAGapIfTheSilentHoldersGatewayNeverReturns` in `internal/sfu/control`.
