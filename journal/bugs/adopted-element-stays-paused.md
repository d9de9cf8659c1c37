# An element that moved to another document between two removals stayed paused

**Found by** an independent tester (a model). Commit 7f5a4ee was not run; it resumes no removed element.

**How it showed.** A playing element was removed, inserted into an iframe's document one task later, removed again within a task, and inserted again. In Chromium it stayed paused in 30 of 30 trials, and in Firefox in none.

**Cause.** The adoption runs the load algorithm, which discards the queued `pause` event and leaves the restart to `autoplay`. The second removal cancels `autoplay`, with no event.

**Fix.** The SDK also calls `play()` at the `emptied` event of that load, unless the application has called `pause()`. A later removal then causes a `pause` event.
The wrappers of `play` and `pause` stay: without them, [an early pause](early-pause-undone.md) and a removal look alike.

**Results.** In sequences of removals, `pause()`, `play()` and insertions into three documents and their shadow roots, half of them of the form above, Chromium stayed paused after 59 of 400 before the fix. After it, neither browser did in 1,000.

**Limit.** Chromium's `autoplay` still restarts an element that the application has paused and then moves to another document, as it does any such element. The sequences did not check that case.

**Cost.** None.

**Test.** The last cases of `test/web/application-pause.test.js`; one failed before the fix.
