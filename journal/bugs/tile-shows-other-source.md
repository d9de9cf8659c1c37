# A tile showed its member's other source

**Found by** a developer (a model), as the open case of [the fix for tiles without a slot](tile-without-slot-is-empty.md).

**How it showed.** A viewer had one slot, with a member's camera. That member shared a screen, and the `slots` message was late. The camera's tile showed the screen until the message arrived.

**Cause.** A keyframe names its member and not its source, so [the keyframe gate](../slot-changes.md) lets the change pass.

**Fix.** The client's own subscription causes that change, and the node gives its slots to the first tiles. A tile now leaves its slot as soon as the SDK sends a subscription
that has the member's other source among those tiles, and not the tile itself. If it is still subscribed, it reports `no-slot` at once.

**Rejected, by reasoning.** A second CSRC for the source would fix every case, and changes the protocol. A node that avoids such a slot has no choice when there is only one.
Disconnecting a camera whenever its member's screen is subscribed would freeze it for a round trip at every share, and throughout a gateway's hang.

**Cost.** If that subscription is lost at a hung gateway, the tile pauses some seconds before the node stops it.

**What that left.** The new source's tile shows the old source if media is later than `slots`. If `slots` is late, the old source's tile can still show the new one after the subscription has been reverted, or after the node has moved a speaker's camera.

**Tests.** The last case of `test/browser/tiles.test.js`, which failed before the fix, and `test/web/remote-members.test.js`. 

**Second fix.** A screen's keyframe now has that second CSRC, and the gate treats a change of source like a change of member. The value exceeds every member's ID, and comes second, where the previous release's SDK does not read.
`slots` says that the node marks screens, so that the SDK still shows those of a node that does not. The first fix remains for that node.

Marking cameras too needed no such field, and was built first. Its 4 bytes in each packet of every keyframe took two simulated tests of a saturated node just over their limits. Now only screens pay them.
A client with the capture extension already has the source, and gets no second CSRC.

Two shares of one member still look alike, so a restarted one can show the last frames of its predecessor if media is later than both `slots` messages.

Tests: `TestKeyframesNameTheirMemberAndMarkAScreen`, and the cases on a member's other source in `slots.test.js` and `keyframe-gate.test.js`.
