# An element from a closed window stayed paused after a reinsertion

**Found by** an independent reviewer (a model). Commit 7f5a4ee was not run; it resumes no removed element.

**How it showed.** A tile's element was in a second window when that closed, and returned to the page. After a later removal and insertion, it stayed paused in 4 of 4 trials in Chromium. After the fix it did in none.

**Cause.** Chromium removes the event listeners of the elements in a window that closes, and the SDK added its own only once for each attachment.

**Fix.** The mutation observer, which outlives that window, adds them again when the element's document has changed.

**Cost.** None.

**Test.** The last case of `test/web/application-pause.test.js`; it failed before the fix.
