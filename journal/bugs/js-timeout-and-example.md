# An infinite timeout expired at once, and the example left dead elements

**Found by** an independent tester (a model). `connect` with `timeoutMs: Infinity` rejected immediately. After a disconnection the documented example kept every video element.

**Cause.** `setTimeout` treats a delay over 2^31 - 1 ms as 0. The end of a call detached the tracks without `trackUnpublished`.

**Fix.** Such a timeout sets no timer, and a negative one or NaN is refused. The end of a call unpublishes each track. Changing only the example would not help the programs that copied it.

**Cost.** Applications get `trackUnpublished` before `disconnected`.

**Test.** test/web/room-reports.test.js.
