# An element that moves to another document between two removals stays paused (open)

**Found by** an independent tester (a model). Commit 7f5a4ee was not run; it resumes no removed element.

**How it showed.** A playing element is removed, inserted into an iframe's document one task later, removed again within a task, and inserted again. In Chromium it stayed paused in 30 of 30 trials, and in Firefox in none.
It plays if it stays in one document, or with 700 ms before the move or before the second removal.

**Cause,** inferred from its events, which are only `play` and `emptied`. The adoption runs the load algorithm, which discards the queued `pause` event, so `handlePause` never runs. The second removal cancels `autoplay`, with no event.

**Fix.** None was tried, for lack of time.

**Test.** The `todo` case of `test/web/application-pause.test.js`. Its fake element models the inferred cause, so check a fix in Chromium too. The cases with one document, and with one removal, pass.
