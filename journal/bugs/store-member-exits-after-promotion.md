# A member that exited after its promotion repeated the store's recovery

**Found by** an independent tester (a model), with another program on one member's client port: 10 recoveries in 45 s, and 0 of 10 joins.

**Cause.** A recovery grows from one voter to two, and both are then in every quorum. The same member was promoted first each time, and its exit ended the quorum.

**Fix.** A member remembers whose exit ended its last quorum. When it leads the next recovery, it promotes those only after the others, or after 20 s.

| Option | Verdict |
|---|---|
| Test the client port at the start | Rejected: the member would be absent, and a recovery waits for every member. It would also cover only this one exit. |
| Keep the admission backoff across recoveries | Rejected: it is cleared by the promotion, and keeping it longer would slow rolling restarts. |

**Cost.** The first recovery can still fail, and one more for each leader that has not seen the exit. If the other member cannot join, a repaired one waits 20 s.

**Test.** `TestMemberThatExitsAfterItsPromotionDoesNotRepeatTheRecovery`.
