# A Firefox member stays in the roster after a reload or navigation

**Found by** a developer (a model) who tried the meeting page in real browsers. The member stays until its timeout or its next join. Closing the tab works.

**Cause.** A Leave at `pagehide` never reaches the gateway. We infer that Firefox closes the WebSocket when a navigation starts.

**Failed attempt, undone.** The page left at `beforeunload` in Firefox. An independent tester (a model) showed that a cancelled navigation then ended the call, in 2 of 2 runs, which is worse. It also sent no Leave while a data message awaited its echo.

**Second attempt, not kept.** In Firefox the page registered a service worker. At `pagehide` it passed that worker a `resume` for each gateway, and the worker sent the `leave` on a new connection.
The member left within 0.2 s in 9 of 9 cases, among them a reload, another origin and a slow navigation, and in 5.1 s if the first gateway hung. A cancelled navigation kept the call.
But a service worker cannot be inline, and `test/browser/upgrade.test.js` requires the page to be one response. It would also stay registered after the call. We judged that too much for a stale entry of 30 s.

**Third attempt, failed.** A shared worker can be inline, but Firefox 153 does not keep it alive. A connection that it opened at `pagehide` delivered 6 of 12 messages, and none at a reload.
One that was already open delivered 12 of 12, so signalling through such a worker might work. That was not built.

**Rejected, without a trial.** A gateway that treats the WebSocket's close as a leave could not tell a cancelled navigation either.

**Fix.** At `pagehide` Firefox's socket is no longer open, which the page can see. The SDK then sends the leave as an HTTP beacon with its resume token; see [last-requests.md](../last-requests.md).

**Test.** `test/browser/firefox-navigation.test.js`, whose cancelled navigation failed with the first attempt.
