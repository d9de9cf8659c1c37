# `sendData` rejected a delivered message as `forbidden`

**Found by** an independent tester (a model).

**How it showed.** 1 to 10 messages in 30 demotions, at 20 messages a second, were delivered although their promise had rejected.

**Cause.** The JavaScript SDK rejected every pending message at a `joined` without the right. That can precede the echo of an accepted one.

**Fix.** The SDK sends a `query`, which follows every transmission on its connection. The owner answers after the commit of what it has accepted. A notice without a query was considered, and is wrong if a promotion precedes the arrival of a message that is still on the uplink.

**Test.** `TestQueryOfADemotedSenderNamesItsFirstUnstoredMessage`, and "after a demotion, a stored message resolves" in `test/web/membership.test.js`.
