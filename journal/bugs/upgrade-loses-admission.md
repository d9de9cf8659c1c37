# After the upgrade, an admitted guest who had reloaded waited again

**Found by** an independent tester (a model), on the fix for `mustWait`.

**Symptom.** Its next join with a new `mustWait` token went to the waiting room.

**Cause.** The previous release counted every member that did not wait as admitted, and so stored nothing of an inherited admission.

**Fix.** Its records keep that meaning until their meeting ends.

**Tests.** `TestAdmissionsAndReturnsOfThePreviousReleaseHold`.
