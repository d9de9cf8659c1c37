# A Go client never left a blocked UDP port

**Found by** an independent tester (a model), as a lead. An nftables rule that dropped the datagrams to the client's port reproduced it: the client reported `Rejoining`, and had no media until the rule was removed 15 s later.
Chromium and Firefox recovered from the same rule in 1.1 and 1.0 s, since their ICE restarts open new ports.

**Cause.** A `Room` had one socket for its whole life, so no ICE restart or new session changed its port.

**Fix.** After 3 s without a reply, the Room repeats its ICE checks from a second port. It moves there after six replies, unless the first port gets one sooner.
A new port at each ICE restart was not chosen: it would end the speech of a member whose whole downlink is out, which the node could not validate.

**Results.** Real processes, one run each, with the first delay of 1 s:

| Blocked | Before | After |
|---|---|---|
| The port, inbound | No media | Media after 1.4 s; its own speech has no gap |
| The port, both directions | No media, and unheard | Both back after 1.3 s |
| All inbound UDP for 14 s | | Heard throughout, in the same session |

That delay also opened a port in every brief outage. An external link emulator that knows a client by its port then put it on another client's link, and reported frozen tiles in 5 of 6 runs.
With the ports matched by ICE username, none of 16 did, so the defect was the emulator's. We still raised the delay: a brief outage gains nothing from a second port, and the emulator stays usable.

**Cost.** Twice the ICE checks during an outage of over 3 s.

**Test.** `TestGoClientLeavesABlockedPort`.
