# A removal was confirmed if the owner restarted at the start of a partition

**Found by** a developer (a model), with [a sweep](../confirmation-evidence.md). Both standbys were cut off with two members, and the owner restarted before it had written the record of rivals.
With real processes an end answered 200, and 100 of the next 100 audio frames arrived.

| Cause | Fix |
|---|---|
| The new process claimed the room, and never knew the gateway that was lost | Nodes send their list of gateways to gateways too. A gateway passes the addresses that a new node lacks in its first heartbeats, and the node uses them for 10 minutes. |
| The old owner had reported the hidden clients as offline, which exempted them at the next one | That exemption does not apply if a standby was lost too |

| Rejected | Reason |
|---|---|
| Record every unreachable holder at a new node's claim | An abandoned room stays in the store for a day |
| Keep the gateways, or their digest, in the header | After a restore or a restart at new addresses, every room would seem partitioned |

A first version sent a message of its own. That shifted the simulator's random numbers, and two seeded tests then met older bugs, also if the node ignored the message: the sum of two owners' bitrates, and a late rejoin after two faults.

The script now gets 503. Take 216 cases in virtual time with a lost gateway, and 216 without: false confirmations are left in 20, all of the kind below.

**Cost.** A list in each gateway's heartbeat reply whenever a node's gateways change. A gateway of 7f5a4ee gets it in every reply, and passes nothing on.
A restarted node now has [the lasting 503](../confirmation-evidence.md#what-stays-open) of any other, if a host stays down and two members never return. So has a crash of two holders, one of them silent, beside two offline members.

**Tests.** `TestRemovalIsUnavailableIfTheOwnerRestartsAtTheStartOfAPartition` and `TestEndIsUnavailableIfTheOwnerRestartsInTheFirstSecondOfAPartition`.

The case without a lost gateway was [fixed later](new-node-takes-cut-off-holder-for-exited.md).
