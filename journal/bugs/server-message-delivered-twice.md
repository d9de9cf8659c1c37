# One `send-data` was delivered twice

**Found by** an independent tester (a model).

**How it showed.** The store and the owner were lost after the delivery. The request answered 200, and the Go SDK delivered the text twice.

**Cause.** The gateway repeated the request to the next owner, whose log lacked the message. Clients compared only its index.

**Fix.** An owner whose log has a gap after the request's position answers 503, and appends nothing. A cut-off earlier owner can still commit a pending message that a destroyed later owner has delivered, so both SDKs also drop a `requestId` that they have had.

**Test.** `TestServerMessageWhoseEntryIsLostIsNotRepeated`, `TestServerMessageUnderASecondIndexIsDeliveredOnce`, and its counterpart in `test/web/membership.test.js`.

**A bug of that fix.** A second tester (a model) reused an `Idempotency-Key` after it had expired. The room stored a new message with the same `requestId`, and the SDKs dropped it. They now compare only the IDs from before the latest gap or reset. The same tests cover it.
