# A store outage or a wrong clock ended a meeting, and dropped its lock

**Found by** an independent tester (a model). A reload during an outage of 125 s lost the lock. With one node's clock 130 s ahead, so did 7 of 48 rooms that had been empty for 8 s.

**Cause.** The age of a leave was this host's wall time, less that of the host that had staged it. It decides the end of a meeting, and for how long a member may return.

| Clock | Result |
|---|---|
| The log's | It stops while the room has no owner, which is the case in question. |
| The store's alone | A reading is off by up to 25 s, so every meeting would last up to 50 s longer. |
| **The wall clocks', within 25 s of the store's** | Chosen. It is exact with right clocks. The store's clock stops in an outage, and no host's clock affects it. |

**Cost.** With a wrong clock, a meeting can still end up to about 50 s early or late. One that was empty at a stop of the whole cluster continues after the start, for the rest of its 2 minutes. For a leave from before a loss of the store, or from an earlier release, only the wall clocks count. `GET members` of an empty room with a state takes one more read.

**Tests.** `meeting_age_test.go` in `internal/sfu/moderation`.

**A regression of this fix,** found by an independent tester (a model). A node that had been cut off from the store for 170 s dated a leave by its last reading. The gateways had advanced the clock since, so the meeting ended 10 s after that leave. A leave now also stores how stale its reading may be, which only widens the bound. `TestPartitionOfTheNodesFromTheStoreDoesNotEndAMeeting` shows it.
