# A Go handler could corrupt the roster

**Found by** an independent tester (a model). Filtering `Joined.Members` in place left an empty entry in `GetMembers`.

**Cause.** The events shared their slices with the core, whose events are immutable by a convention that the public package does not have. `RosterReplaced`, `SlotsChanged` and `Closed` shared memory too.

**Fix.** The public package copies them. The core does not, since thousands of synthetic clients use it.

**Cost.** One copy for each such event.

**Test.** `TestHandlerOwnsTheMembersOfJoined`.
