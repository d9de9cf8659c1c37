# A node with a faulty media path kept its calls

**Found by** independent testers (models). Behind a firewall, a node stayed ready, and half of six new calls had no audio in 45 s. One that lost 25% of what it sent kept every member, with a worst stall of 11 to 22%.
A node that no gateway reached also stayed ready.

**Causes.** A standby was offered only to clients that had connected to the owner, so none could prove the owner unreachable. Only total silence moved a room, and nothing affected readiness.

**Fix.** Every finding compares two nodes' paths to the same client. Package `internal/sfu/detector` has the rules.
A session that follows one which never connected lists the standbys in its first offer. For loss, the owner and a standby each send 30 ICE checks that are not retransmitted.

| Option | Verdict |
|---|---|
| The detectors of a0b6490 ([gray-failures.md](../gray-failures.md)) | Their lessons are kept: a second sample, no verdict from delay alone or under overload, and no evidence from a room that has just moved. A count for each client replaces their pooled statistics, so one client cannot decide. |
| Move a room on trial | It would move for a client's own trouble |
| List the standbys in every first offer | It changes every join for a rare fault |
| Peers probe the media port | It passes a firewall that admits the cluster's own addresses |
| A fixed share of nodes in quarantine, with precedence | Not needed. Nodes report findings, and each derives its readiness from its peers' findings, so nothing oscillates. |

**What went wrong on the way.**

- The sessions' loss rates first started a comparison. The estimators discard heavy loss as outages, so 75% took 16 to 28 s to find, and 90% was not found. The raw feedback counts too.
- A firewall of 4 s left the node unready for 15 s. A finding of total silence ends at the first acknowledgement.
- An owner drops checks beyond a client's bitrate budget, and a standby has none. Those do not count as lost.

**Results** in `sim`, on nodes with 2 to 12 clients. In 22 of 24 runs with 25 to 90% loss, the node was empty after about 5 s, and ready 2 to 8 s after its repair. In the other two, a lone pair at 90% was taken over by silence within 3 s.
Loss of 15% was found in four runs of six, and 10% in none. 150 runs of 2 minutes with up to 30% loss, policers and collapses on the clients' links gave no finding.
On real processes the lossy node was empty within 10 s, with a worst stall of 3.3%. Chromium and Firefox had media 4 s after joining a node that they could not reach.

**Cost.** A comparison sends up to 16 clients about 50 kbps for 1.2 s, every 7 s while the loss lasts. A slow client on a node that hears no other has its first session replaced after 3 s.
`PathRequest`, `PathReport` and `Load.HasMediaFault` are new; an older standby ignores the request, so it gives no finding of loss.

**Limits.** A node that stands by for nobody cannot test itself, and returns after a minute. A bandwidth limit that congestion control hides is not found.

**Tests.** `media_fault_test.go` in `internal/sfu/control` and `internal/testbed/sim`, `TestRoomLeavesNodeWhoseMediaPortIsFirewalled` and `TestRoomLeavesNodeThatLosesAQuarterOfItsMedia`.
