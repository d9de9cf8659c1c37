# `GET nodes` answered a partial list during a restoration

**Found by** a developer (a model), as the remainder of [an earlier fix](drain-not-found-during-restoration.md). A gateway restarted during a store outage, the store returned empty, and the list had 0 to 2 of 3 running nodes.

**Cause.** It required only the first read of the registry, which preceded the nodes' registrations.

**Fix.** It answers `unavailable` under the same conditions as `GET takeovers`. Those also held for 30 s after any start of a gateway beside a drained node, which answers without a record. Such a node is no longer awaited.

**Cost.** The list is unavailable during a restoration, and for a gateway's first 30 s if no node answers it.

**Tests.** `TestNodeListOmitsNoRunningNodeDuringARestoration` and `TestRestartedGatewayListsNodesBesideADrainedOne` in `internal/admin`. The bug was shown in virtual time only.
