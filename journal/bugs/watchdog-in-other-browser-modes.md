# The JavaScript SDK depended on three habits of a visible Chromium tab

**Found by** independent testers and reviewers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A hidden, silent tab was told of a failure after up to 1.75 s | Its timers run once a second | A worker times the samples. Five notices came after 714 to 853 ms. |
| The watchdog stopped for good where a candidate has no `address`, as in WebKit's source | The sample threw | Such a sample selects no standby; the `takeover` message does. `URL.parse`, which Safari before 18 lacks, is gone too. |
| With libwebrtc's trial that forbids SDP edits, there was no media | The answer was always edited to accept audio NACK | If the browser refuses the edit, the SDK applies its unchanged answer |

**Cost.** One worker for each session. A page that forbids `worker-src blob:` keeps the slow timers while it is hidden, and so do the signalling timers. No WebKit build was run.

**Tests.** `test/web/media-supervisor.test.js`.
