# A gateway's earlier exit made removals answer 503 after a node's crash

**Found by** two independent testers (models), with real processes. Within 10 minutes of a gateway's `SIGTERM`, one standby's crash made an end answer 503, and the crash of two nodes of nine every mute, removal and end of a room.

| Cause | Fix |
|---|---|
| Any remembered exit of a gateway counted as a sign of a partition | For a lost standby or majority, an exit counts only from 4.5 s before that loss, as it did for a lost owner. A silent gateway always counts. |
| A lost majority concerned every member | It concerns those who had joined by then |

Two nodes in two zones still count as a majority, because they would themselves serve resumes beyond a partition. Both testers' scripts pass.

The same mistake was in the new [suspension of forwarding](cut-off-owner-keeps-forwarding.md), which counted nodes that had drained or exited earlier. Omitting each node whose connection had closed 4.5 s earlier let a removal be confirmed wrongly after a reset, so the gateways had to confirm its exit. The suspension has since been undone.

**Cost.** A firewall that resets a gateway's connections, and cuts off the rest of its side over 4.5 s later, can be taken for separate exits. An end just then was [confirmed wrongly](earlier-gateway-reset-taken-for-exit.md).

**Tests.** `earlier_loss_test.go` in `internal/sfu/control`.
