# A takeover during `confirm()` silences the listener until the dialog closes

**Found by** an independent tester (a model), in Chromium and Firefox, 2 of 2 each. 7f5a4ee has the bug too. **It is open.**

**How it showed.** Audio plays through a dialog. If the owner is killed meanwhile, audio stops, and `reconnecting` is emitted only after the dialog closes.

**Cause.** The new owner uses other SSRCs, and the standby's offer is applied on the page's thread. In a trace in Chromium, the first `setRemoteDescription` came 9.8 s after the kill, when the dialog closed.

**Fix.** None was tried. A worker has no access to the peer connection, so a fix needs a takeover without a new description, which changes the protocol.

**Test.** The `todo` case of `test/web/session.test.js`. It checks only the cause: the applied description lacks the standby's SSRCs.
