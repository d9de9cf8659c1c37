# An element from a closed window stayed paused after a reinsertion

**Found by** an independent reviewer (a model). Commit 7f5a4ee was not run; it resumes no removed element.

**How it showed.** A tile's element was in a second window when that closed, and returned to the page. After a later removal and insertion, it stayed paused in 4 of 4 trials in Chromium. After the fix it did in none.

**Cause.** Chromium removes the event listeners of the elements in a window that closes, and the SDK added its own only once for each attachment.

**Fix.** The mutation observer, which outlives that window, adds them again when the element's document has changed.

**Cost.** None.

**Test.** The last case of `test/web/application-pause.test.js`; it failed before the fix.

**Open.** A second reviewer (a model) showed that an element which was created in the closed window still stays paused (4 of 4 trials). Observing the page's document too did not help (4 of 4 in Chromium), and was not kept.
The cause is not confirmed. The `todo` test in that file assumes that the element's `addEventListener`, which belongs to the closed window, has no effect.
