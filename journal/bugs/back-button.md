# The meeting page could not join after the Back button

**Found by** an independent tester (a model): after a visit to another page and Back, Join ended in "a Room connects only once".

**Cause.** `pagehide` ends the page's only room, so that no member or device outlives the page. The back/forward cache then restored the page with that room.

**Fix.** A restored page loads again, as for "Join again", from another gateway if its own is down. Keeping the room in a cached page would keep its devices open.

**Cost.** One page load.

**Test.** `test/browser/history.test.js`.
