# Visible tiles beyond the 32nd had no pause reason

**Found by** an independent tester (a model), with no fault. Of 40 visible cameras, 8 stayed blank without `trackPaused`.

**Cause.** The JavaScript SDK cut its subscription at the limit on slots, and pause reasons come only from the server.

**Fix.** It subscribes up to the protocol's 256 tiles.

**Cost.** A subscription can list up to 256 tiles.

**Test.** `test/web/subscriber.test.js`.
