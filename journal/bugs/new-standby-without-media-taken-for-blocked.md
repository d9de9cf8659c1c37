# A healthy new node was taken for a blocked one

**Found by** an independent reviewer (a model), with real processes. It was a regression of [the cancelled replacement](standby-replaced-by-blocked-node.md), and was never released.

**How it showed.** Three nodes held 18 signalling-only rooms and 9 audio rooms, and an empty fourth node started. It became the first standby of no room, and 6 to 8 of 10 joins were still refused after 35 s (3 of 3 runs).

**Cause.** `hasBetterPathThan` took a standby that reached no client for blocked. But the new node had only signalling-only rooms, and so no path to check.
Each replacement was cancelled, and the next rebalancing chose the same rooms.

**Fix.** `hasBetterPathThan` requires `isCutOff`, which means that the peer has failed for 3 s to reach a client that another standby reaches.
That also covers the choice of an unreliable successor, which had the same mistake. The reviewer's script now admits all 10 joins, with no cancellation.

**Cost.** A blocked node can become the first standby of a signalling-only room until it has failed in a room with media, as before the cancelled replacement.

**Test.** `TestNewNodeBecomesFirstStandbyOfSignallingOnlyRooms` fails without the fix.
