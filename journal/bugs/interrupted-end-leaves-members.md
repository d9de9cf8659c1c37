# An interrupted `end` left members in the room

**Found by** an independent tester (a model), as a lead: 56 of 300 members stayed after the owner and the gateway were killed.

**Cause.** A large end takes several transactions. Only a repetition of the request completed it, and the gateway that would repeat it was gone. A host whose own `end` was pending takes its leave with `room-ended` as the confirmation, so that could be false.

**Fix.** An owner that loads a room with members, whose last change is a leave with `room-ended`, continues that end under its command. Members who join before its data log has loaded leave too, as during any end.

**Not covered.** A room of over 1,000 stages its leaves in steps. If another change falls between two steps and is the last that commits, the end still needs its repetition.

**Test.** `TestNextOwnerCompletesAnEndThatNobodyRepeats`.
