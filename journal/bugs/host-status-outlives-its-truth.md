# A host's status line stayed after it became false

**Found by** an independent tester (a model). It said "Record is on" or "This link admits one guest" after the recording had stopped or while the meeting was locked.

**Cause.** The text was written once, from the request.

**Fix.** A change of a toggle's stored state rewrites a status that states the opposite, and the invitation's text follows the lock.

**Test.** "the status follows the room" in test/browser/host-actions.test.js.
