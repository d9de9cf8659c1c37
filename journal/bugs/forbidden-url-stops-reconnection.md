# An http gateway URL on an https page stopped reconnection

**Found by** an independent tester (a model), by reading. With `[https, http]`, Chromium and Firefox stayed in `reconnecting` after one lost connection. With `[http, https]`, `connect` threw a `SecurityError`.

**Cause.** The WebSocket constructor throws for mixed content, and the exception left no retry scheduled.

**Fix.** Such a URL is removed from the list, and the next is dialled. Without another, `connect` rejects with `bad-request`. Refusing every mixed list would break applications that connect today, and Chromium permits ws to a private address.

**Cost.** The client has one gateway fewer than the application listed.

**Test.** `test/web/refused-url.test.js`; all five cases failed before the fix.
