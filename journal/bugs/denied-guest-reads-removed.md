# A denied guest read "You were removed"

**Found by** an independent tester (a model). The guest had never been in the meeting.

**Cause.** A denial is a removal on the wire.

**Fix.** The page words a removal during the wait as a declined request.

**Test.** The double tap on Deny in test/browser/host-actions.test.js.
