# A retired node read as down

**Found by** an independent tester (a model). The status page could not show that a retirement had happened.

**Cause.** `GET nodes` did not have the record's state.

**Fix.** It has `retired`, which the page shows.

**Test.** `TestRetiredNodeIsListedAsRetired`.
