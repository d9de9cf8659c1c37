# `admin send-data --identity ""` sent to every member

**Found by** an independent tester (a model), by reading. A script with an unset variable would publish a private text.

**Cause.** The command omitted an empty parameter. The API itself refuses one.

**Fix.** The command refuses it too.

**Test.** `TestSendDataRefusesAnEmptyIdentity`.
