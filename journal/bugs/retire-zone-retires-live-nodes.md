# `retire --zone` retired healthy nodes

**Found by** an independent tester (a model). After a gateway had stalled for 7 s, the command retired all four nodes of a zone in which one had crashed. Every caller lost its session.

**Cause.** The nodes close an idle gateway's connections, and the gateway took a closed connection, or a reply that was 250 ms late, for a lost node.

**Fix.** `retire` and `open-generation` first ask every node, as `GET nodes` does. A node is lost only after a second of unanswered heartbeats.

**Cost.** Retiring a node that has just died takes up to a second longer.

**Test.** `TestRetirementAfterAStallOfTheGatewaySparesTheRunningNodes`.
