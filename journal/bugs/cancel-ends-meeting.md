# Cancel on the second question of End for all ended the meeting

**Found by** an independent tester (a model). The host could not back out.

**Cause.** Cancel stood for the answer "keep the links".

**Fix.** That answer has a question of its own, so only OK ends the meeting.

**Test.** "End for all ends nothing unless the last answer is OK" in test/browser/host-actions.test.js.
