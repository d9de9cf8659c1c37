# A new node took cut-off holders for exited, and confirmed an end

**Found by** a developer (a model), as the remainder of [an earlier fix](restarted-owner-forgets-partition.md). Both standbys were cut off with two members and no gateway, and the owner restarted.
With real processes an end answered 200, and 100 of the next 100 audio frames arrived, both with resets and with dropped packets.

**Cause.** A node that had never reached a holder took the failed connection for an exit. It does have the same inputs after one, and the case was listed as having no fix. But the gateways' inputs differ: they saw how that holder's connection ended.

**Fix.** For 5 s after a node's first reply, a gateway's heartbeats list the nodes that it has lost without an orderly close. The new node treats those as any older node does.
The script now gets 503 in both partitions, and 200 if the standbys are killed instead and their connections close without a reset.

A sweep in virtual time had 288 cases, with 3 to 40 nodes, resets, silence or exits, and the owner down for 0 to 3 s or for good.

| Rule | False confirmations | Lasting 503 |
|---|---|---|
| Before | 25 | 40 |
| With the gateways' list. Chosen. | 16 | 40 |
| Also take a holder that the node does not watch for exited | 46 | 0 |

**Cost.** A new node now has [the lasting 503](../confirmation-evidence.md#what-stays-open) of any other, if a holder fails silently for good and two members vanish with it. A gateway of 7f5a4ee sends no list.

Ordinary crashes often count too, because the kernel resets the connections of a killed process that has unread data. A reviewer (a model) killed all three holders as two members vanished: 503 in 4 of 6 runs, exactly those in which a gateway saw a reset, and in 0 of 6 before.
It is not repaired, and `TestEndIsConfirmedAtANewNodeAfterTheHoldersHaveCrashedWithResets` is its expected failure. A firewall's reset looks the same, and ignoring resets restores the false 200.
Requiring a reset at every gateway was not built. A gateway that lists nothing may be new or of 7f5a4ee, and a crash can reset every connection.

**Tests.** `TestEndIsUnavailableIfANewNodeClaimsTheRoomInAPartitionWithoutAGateway` and `TestNewNodeDistinguishesExitedHoldersFromCutOffOnes`.

**Still open.** The 16 are clusters of three whose owner is down for 1.5 s or more. The gateways then reach no node and [close the members' connections](reset-holder-taken-for-exited.md): `TestEndIsUnavailableAfterAPartitionHasLeftTheGatewaysWithoutANode`.
Keeping those connections [was tried](reset-holder-taken-for-exited.md), and gave the same 503 after a crash.

The 40 are clusters of 24 and 40 nodes in which all three holders exit as two members vanish. The claiming node had no connection to them: `TestEndIsConfirmedAtANodeThatDidNotWatchTheExitedHolders`.
The gateways could report the orderly closes too. That was not built, because it would answer 200 behind a proxy that closes connections, where such a cluster answers 503 today.
