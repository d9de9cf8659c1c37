# An offline sender cost the others a rejoin at each takeover

**Found by** independent testers (models), as [the rest of an earlier bug](offline-member-causes-rejoin-loop.md).

**Cause.** A new term needs every sender to be heard. An offline one never is, so its listeners' watermarks stood still. Ignoring it would hide its return, if the failure then kept its media away.

**Fix.** The owner checks such a sender every 100 ms, and each unanswered round trip proves that its link was still out. For a session that never connected, the proof is an answered offer with no packet.
That raises the watermarks, but never lets the term confirm them, so a return without media still causes a rejoin in time.

The earlier rejoin had hidden these misses, which a search of outages around faults then found:

| Miss | Fix |
|---|---|
| A drain ignored an offline sender for 3 s, so its return up to 27 s later was not awaited | That rule is removed; the proof replaces it |
| The first audio packet after an outage made a missing camera count as idle | Not within 10 s of the return |
| A gateway closed the offline sender's connection, which suggested a closed browser | It stays expected while watermarks rest on its absence |
| The returning tile had the whole deadline, although the takeover had used part of it | That part is subtracted |
| The tile played, and the end of its pause waited for a gateway. [The SDKs counted its frames](paused-tile-behind-silent-gateway.md) until the gateway was last heard. | Neither the node nor the SDKs count a frame during a pause. The JavaScript test of that rule now expects a rejoin even while the gateway is heard. |

A first attempt made the node wait for the gateways' heartbeats instead. It missed twice in 5,000 runs.

**Results.** 3,000 simulated rooms of two to four, a third of them lossy. One member's link is out for 1 to 40 s and a node fails within 8 s of its start; half of the runs have a second fault around the return.

| Fault | Other members | Rejoined before | After |
|---|---|---|---|
| kill | 411 | 286 | 89 |
| crash | 236 | 159 | 38 |
| pause | 214 | 157 | 72 |
| drain | 374 | 56 | 61 |
| isolate-clients | 228 | 181 | 138 |
| Pause of a standby | 248 | 160 | 54 |
| An outage of over 20 s | 562 | 393 | 129 |
| Two faults | 3,031 | 2,061 | 1,056 |
| Misses of promise 3 in all runs | | 7 | 0 |

Rejoins for any other cause are included. With half of the links weak and no outage, a kill and a drain caused 20 rejoins in 150 runs, against 15 before.
On real processes, a Chromium listener rejoined when the owner was killed during its peer's outage, and with the fix did not; one run each.

**Cost.** About 10 kbps to each offline sender until it returns or is removed. A new owner keeps its session for that long, instead of 10 s.

**What remains.** An outage that began within 0.7 s of the fault has not been reported yet, so the fault may be its cause. The proof trails by a round trip and 120 ms, which a slow takeover cannot spare.
*Read:* a browser whose address changes without a network event answers no check, and is taken for offline until it checks from its new address, about 2.5 s later.

**Tests.** `TestMemberWithOnlySignallingCostsTheOthersNoRejoin`, `rejoin_bounds_test.go`, and `sender-returns-*.yaml` in `TestPastFindingsStayFixed`. `TestOutageThatBeginsJustBeforeATakeoverCausesNoRejoinOfTheOthers` is the expected failure.

An independent tester (a model) measured a cost of the stricter rule for paused tiles. With 900 kbps of data messages on a link that swings between 3 Mbps and 300 kbps, a viewer rejoined 8.9 times in 120 s instead of 4.1, over 7 runs each.
The message that ends a pause waits behind the data. The rule stays, because the application still sees that tile as paused.
