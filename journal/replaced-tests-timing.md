# Tests replaced after repeated runs on busy cores

| Test | Before | Now | Why |
|---|---|---|---|
| `a join that waits is explained` (`test/browser/meeting-messages.test.js`) | Delayed the join by dropping the page's calls of `WebSocket.send` | Also removes the subprotocols from the upgrade request. The assertions and timeouts are the same. | The early join travels in the subprotocols, so the join succeeded and the page had no delay to explain. The test failed in CI after 120 s. |
