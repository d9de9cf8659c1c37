# A double click admitted or denied two guests

**Found by** an independent tester (a model). A double tap that stopped a recording also started a new one.

**Cause.** The first click moved the next row under the pointer, or reversed the toggle, within the double-click interval.

**Fix.** One rule for every button of the participant panel: a click within 500 ms and 20 px of the previous one, or a repeated Enter, is ignored. The event's click count alone is not enough, since Safari reports 1 for each tap. Admitting guests one by one now takes 0.5 s each.

**Test.** The two double taps in test/browser/host-actions.test.js.
