# A call that ended by timeout hid its loss

**Found by** an independent tester (a model). With 10% loss its cause was `outage`.

**Cause.** A vanished member had the highest severity, although a closed laptop ends a call in the same way.

**Fix.** It ranks below each measured fault of a link, and no longer suppresses the client's own report.

**Test.** `TestMeasuredLossOutranksATimeout`.
