# The meeting page misnamed a member's restrictions

**Found by** an independent tester (a model). A blocked camera read "Kept muted", a promoted viewer read that the link allows no microphone, a mute notice outlived its block, and a member who joined under a block was not told.

**Cause.** The texts came from the link or from past events, not from the member's present rights.

**Fix.** Each blocked source has its own label. The link is named only before the join. A block is announced on entry, and a source that is allowed again loses its notice.

**Test.** "a member who joins under a block is told" and "a second promotion ends the notice of the demotion" in test/browser/host-actions.test.js.
