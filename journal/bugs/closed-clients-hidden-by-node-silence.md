# On a node with no other call, closed clients stayed listed for minutes

**Found by** an independent tester (a model), as a regression of [an earlier fix](call-without-signalling-not-taken-over.md). The clients of a node's only call were killed, and the node hung 1 to 20 s later. They were still listed after 60 s, in 6 of 6 runs.

**Cause.** A node that receives no datagram at all does not replicate that a client is unreachable, since the fault may be its own. The standbys need that report to know that a client has quit, so they waited for its answer and discarded the room.
The earlier test had one client, with which the modelled node notices its silence only after the report.

**Fix.** The report is withheld only while the client's connection is open, and is sent when it closes. The tester's script now has an empty room after 32 to 37 s.

**Cost.** If the node's own network fails while a client has no signalling, the next owner takes that client for offline until it answers.

**Test.** `TestMembersTimeOutIfTheOwnerFailsSilentlyAfterAllItsClients`.
