# A long draft hid the chat in a low window

**Found by** an independent tester (a model). At 667 × 320, five lines left no room for messages.

**Cause.** The field could grow to 120 px at any height.

**Fix.** Its limit follows the window, and the messages keep 56 px.

**Test.** "a five-line draft leaves the messages in view" in test/browser/host-actions.test.js.
