# A faultless recording listed `no-media` and `sender` gaps when a video ended

**Found by** an independent tester (a model), in 6 of 6 recordings, as `no-media 8233-8710, sender 8710-8723, off 8723-11525`.

**Cause.** The node's pause `sender` precedes the roster's change by a few milliseconds. A short gap became part of an `off` or `left` only if that followed it directly, and a pause never did.

**Fix.** Any unexplained gap or `sender` pause that starts under 1 s before an `off` or `left` is part of that, unless media lies between them.

**Test.** `TestSenderPauseBeforeTheEndOfASourceIsNoFailure`.
