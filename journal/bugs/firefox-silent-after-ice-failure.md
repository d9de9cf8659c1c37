# Firefox sent no media after a failed ICE restart

**Found by** a developer (a model), who occupied every port that [Firefox's TCP candidate](../media-paths.md#firefoxs-tcp-port) can draw during one ICE restart. In 3 of 3 runs the others
never heard or saw that member again, although its room reported `reconnected`. Its own tiles froze, and it asked for an ICE restart every 2.8 s.

**Cause.** [The rejoin by watermark](js-rejoin-waits.md) had dropped the rule that a peer connection in the state `failed` is replaced. After a further ICE restart such a connection
in Firefox answers checks, receives packets and reports `connected`, but its media no longer reaches the node. The beacons arrived, so each rejoin counted as a success.

**Fix.** The SDK asks for a new session as soon as an established peer connection fails.

**Cost.** Chromium also gets a new session then, as it did in commit 7f5a4ee.

**Tests.** "a failed peer connection is replaced at once" in `test/web/rejoin-deadline.test.js`, and "Firefox is audible again" in `test/browser/rejoin.test.js`.

**The port collision** itself is Firefox's: it hides the port from the page, and reports the failure only after 5 s. A join then takes 5 s longer.
After a failed restart, media continues on the earlier pair for those 5 s, and a takeover during them worked in 2 of 2 runs.
