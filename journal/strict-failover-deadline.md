# The strict reading of promise 3

## Problem

The definition says that a rejoin counts only if the SDK acts on it at once. The checker accepted the notice, so the search showed few misses. **The promise is not kept under the definition, and this entry does not fix that.** [A later one](bugs/rejoin-waits.md) does.

## Review of the checker

| Reading | Against the definition | Done |
|---|---|---|
| A notice counts although its request waits or is cancelled | Too lenient | Strict: only a request that is not cancelled |
| A pending rejoin covers every later fault, with no limit | Too lenient | Strict: 5 s. It still covers later faults, and its clock stops while several processes have faults. |
| One snapshot ends a paused tile's gap | Too lenient | Strict: not before the pause ends |
| A stream may start without a keyframe after unobserved packets | Needed, but it rested on the drivers' word | [Fixed](bugs/checker-blames-lost-first-packet.md) |
| A later tile can be an owed one; weak links stop the clock; any speaker's frame resumes audio | As defined | Kept |
| A sender counts 2 s after its join | The definition of a measured participant; promise 5 covers one without media | Kept |
| The final roster read, arrival times away from a fault, keyframe and standby metrics, and the exemptions from promises 1, 4 and 5 | Not reviewed | Open |

The strict rules are a separate check, because existing tests require the deferred request: `TestRecoveryDeadlines`, `TestOutageOfOwnLinkKeepsSession` and `TestTakeoverDuringClientOutageNeedsNoRejoin`.
Their limits of 6 and 7.9 s stay until the design changes. The second standby's first scenario, with a node that stays dead, is back as a test and passes. The browser tests' lighter cameras and Firefox's TCP port were not revisited.

## Comparison

The same 2,000 default schedules from seed 70000000, one run each, with about 9,300 affected receivers. Rejoins are those of all participants.

| SDK | Default check | Strict check | Notices | New sessions | Audio gaps over 1 s |
|---|---|---|---|---|---|
| Before the fixes for quiet rooms | 0 | Not run | 4,927 | 2,403 | 579 |
| d9c4ae0 | 0 | 515 in 163 schedules | 4,773 | 2,362 | 589 |
| The same, with every request sent at once and never withdrawn | 0 | 1, a slow rejoin | 5,172 | 5,172 | 613 |
| [Watermarks](watermarks.md) and ICE restarts, a0b6490 | | 0 under its own checker | 3,711 | 1,377 | 605 |

Of the 515, 248 had a cancelled notice and 267 only a request that waited. Six had a single fault. A request counts when the SDK issues it, even if no gateway is connected.
The last row has other servers and another checker too, so it does not isolate the watchdog.

## Recommendation

The watchdog decides on time in nearly every case. The misses come from postponing the request, which exists only because a new session is expensive. Sending it at once removes 514 misses, but more than doubles the new sessions and shortens no gap.

1. Answer `rejoin` with an ICE restart where the owner holds the keys. a0b6490 has that part, and its journal lists the races.
2. Then remove the postponements and the cancellation from both SDKs, replace the three tests above, and make the strict check the only one.
3. Adopt watermarks only if the remaining misses justify it. They had the fewest rejoins, and cover the overloaded node, but also missed a few in 100,000.

## Searches

| Search at d9c4ae0, default check | Failures |
|---|---|
| 20,000 from seed 70000000 | Seed 70017938: a listener stayed on a replaced owner, and was told 1.3 s late. It fails before these fixes too. |
| 8,000 with `--extended` from seed 71000000 | Two miss the video deadline. 25 break promise 1, each after store disks were lost together with nodes. Most look like the documented loss; they were not traced. |

`internal/testbed/search/testdata/open/` has these misses of promise 3, a speaker with 800 ms of round trip, and five older seeds. Of those, 12017732 passes, with no fix aimed at it.
`TestStallOfOverloadedNodeKeepsTheFailoverDeadline` shows the node that is out of CPU.
