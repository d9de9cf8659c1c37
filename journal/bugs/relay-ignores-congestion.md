# The relay ignored the egress limit, and collapsed on a congested link

**Found by** an independent tester (a model), on processes. The missing congestion control was a known limit.

**Symptom.** With `sfu.max_egress_mbps` at 24, an owner sent 29 Mbps to two other sections and 0.6 Mbps to its own six members, whose tiles paused. On a link of 6 Mbps, a demand of 9.6 Mbps grew to between 20 and 39 with its repairs, and most media was lost.

**Cause.** The relay sent every layer that a section asked for, and raised its parity and retransmissions with the loss.

**Fix.** Each peer gets [only the layers that fit](../relay-congestion.md). The same owner now sends 5.5 Mbps to other nodes and 15.8 to its members, and all see 25 frames a second.

**Regression.** The first version stopped all cameras for 27 s after a route became longer, and for 12.5 s after a fault of 2 s. Both are fixed, and described there.

**Tests.** `TestRelayLeavesANodesOwnMembersTheirShareOfItsEgress` in `internal/testbed/sim`, and `relay_congestion_test.go` in `internal/media/forwarder`.
