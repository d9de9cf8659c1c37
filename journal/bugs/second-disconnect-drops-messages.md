# A second disconnect() discarded queued data messages

**Found by** an independent tester (a model), with no fault. After two calls, 6 or 7 of 20 large messages were rejected although echoes kept arriving.

**Cause.** Each call started its own timer of 3 s, and an echo restarted only the latest one.

**Fix.** A repeated call waits for the first one.

**Cost.** A repeated call resolves only with the first.

**Test.** `test/web/data.test.js`.
