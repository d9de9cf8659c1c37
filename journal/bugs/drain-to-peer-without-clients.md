# A drain moved working calls to a peer that reached no client

**Found by** the extended fault search, seed 111000581. One of two nodes was cut off from the clients, and the other drained. Media was missing for 8.3 s after the rejoin, until the drained node had restarted.

**Cause.** A drain preferred a standby that reached the clients, but took any other as a fallback. It also trusted a checked path, which fails only about 3 s after a fault.

**Fix.** A draining node that carries a room's media keeps the room until the target has a checked path to one of the node's clients, and has had any client's acknowledgement in the last 500 ms.
A standby with little traffic checks the clients of a draining owner to get one. A process that must exit hands over after 15 s anyway; after `admin drain` the room stays until the peer works.

| 150 variants on two or three nodes, with the drain 0.2 to 6 s after the fault | Failures |
|---|---|
| Before | 13 |
| Waiting only while the peer reports a media silence or has no checked path | 8, all with a drain within 3 s of the fault |
| With the age of the last acknowledgement | 0 |

The search's 500 schedules from seed 1 pass before and after. Of 700 extended ones from seed 111000000, only 111000581 changes.
With real processes and Chromium, and a peer whose port was firewalled for the first 8 s of the drain, the longest video gap fell from 4.3 s to 0.2 s in single runs, and nobody reconnected.

**Cost.** A drain to a nearly idle peer waits for one check, and a drain beside a cut-off peer takes up to 19 s. `Load.AcknowledgementAge` is new; for an older peer only the checked paths count.

**Limits.** A peer that is cut off in the last 0.7 s before the handover, or until after a `SIGTERM`'s 15 s, still gets the room. No other node is then left to carry it. An [outage of the clients](client-outage-ends-postponement.md) used to end the wait too.

**Tests.** `drain_target_test.go` in `internal/sfu/control`, and `drain-beside-peer-without-clients.yaml` in `internal/testbed/search/testdata/`.
