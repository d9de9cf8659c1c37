# Go's `Leave` hung after a provisional `joined` without the `data` right

**Found by** an independent tester (a model), on real processes.

**Cause.** The SDK gave up its pending messages only at a `joined` that was neither provisional nor a confirmation. After a provisional one, they stayed pending for good, without `DataUnconfirmed`, and held the leave back.

**Fix.** The confirmation gives them up too, and sends the leave. The JavaScript SDK already asks for their outcome at a confirmation.

**Test.** `TestConfirmationWithoutTheDataRightReleasesTheLeave`.
