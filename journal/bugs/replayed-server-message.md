# Both SDKs delivered a message of the server API twice

**Found by** `test/blackbox` on saturated cores (seed 4001, with `-regions`): four messages of `POST send-data` reached the Go SDK's application two or three times, with one index and no loss of the store. Earlier runs, with more free CPU, had none.

**Cause.** An SDK that doubts its gateway resumes at another, and keeps the first connection until the second gets `joined`. What arrives on the first meanwhile is above the `dataIndex` of that resume, and so is replayed. The filter by `sequence` hid that for members' messages. The server API's were exempt, because their sequence can restart after a loss of the store.

**Fix.** Both SDKs drop such a message unless its index is above the last one's. A `dataGap` lowers that bound, and a reset of the roster clears it, so that no new message is dropped after a loss. `TestReplayedServerMessageIsDeliveredOnce` and `test/web/membership.test.js` cover the three cases.
