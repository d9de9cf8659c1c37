# A Firefox member stayed in the roster after a reload or navigation

**Found by** a developer (a model) who tried the meeting page in real browsers. The member stayed until its timeout or its next join. Closing the tab worked.

**Cause.** A Leave at `pagehide` never reached the gateway. We infer that Firefox closes the WebSocket when a navigation starts.

**Fix.** In Firefox the page leaves at `beforeunload`.

**Cost.** There, a navigation that starts and does not replace the page, such as a download from the address bar, also ends the call. The page has no links, and offers "Join again".

**Test.** `test/browser/history.test.js`; it timed out before the fix.
