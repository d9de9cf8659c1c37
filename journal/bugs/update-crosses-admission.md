# A member without `publish` was listed with its sources on

**Found by** an independent tester (a model).

**Symptom.** A waiting guest's update crossed its admission, in 3 of 5 tries. `mute-all` did not clear the entry.

**Cause.** The right was checked on the committed record, and the update applied to the staged one.

**Fix.** Applying an update withholds every source of a record without the right.

**Tests.** `TestUpdateThatCrossesAnAdmissionTurnsNoSourceOnWithoutTheRight`.
