# Mutes, removals and ends answered 503 after a scale-down

**Found by** an independent tester (a model). All hosts but one got `SIGTERM`, each with a gateway and a node. In 5 of 12 rooms those requests then answered 503, which could last 24 hours.

**Cause.** The remaining node saw only closed connections, as it would behind a firewall that resets them, and recorded the drained nodes as possible rivals.
For the same reason it never forgot the stopped gateways. So in any later store outage it refused the resumes of rooms without media.

**Fix.** After its drain, an exiting node sends its incarnation in a heartbeat, and waits for the replies. Its peers exclude that process from the lost standbys, the superseded holders and a lost majority's addresses.
If no other peer is lost, they forget an exited gateway after the usual 10 minutes.

| Rejected | Reason |
|---|---|
| Infer the exit from a drain, a closed connection and a missing registration | A gateway also unregisters a draining node that is cut off |
| Let gateways announce their exits, or stop counting an exited node as unreachable | Either may restart beyond a partition. The gateway then serves a rival at once, and the node can complete its majority. |

**Cost.** An exit takes one more round trip, or 200 ms if a peer has just hung. A node that does not get the announcement, as from commit 7f5a4ee, treats the exit as a crash.
For 10 minutes after a scale-down by half or more, rooms without media still need the store for their signalling.

**Tests.** `TestRequestsAreConfirmedAfterAScaleDownToOneHost`, of whose 48 cases 8 fail without the announcement, and `TestResumesContinueInAStoreOutageLongAfterAScaleDown`.
The tester's script had no 503 in five runs, from two, three and five hosts.
