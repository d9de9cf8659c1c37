# The example listed a guest who was never admitted as an attendee

**Found by** an independent tester (a model). Its entry had the state `left` and findings.

**Cause.** The handler tested the leave before `waiting`.

**Fix.** Such a guest is `not admitted`, without findings.

**Test.** test/browser/example.test.js.
