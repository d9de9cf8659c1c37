# A move for capacity gave a working call to a peer that reached no client

**Found by** an independent tester (a model), with real processes.

**How it showed.** One node held 42 participants with a limit of 30. Both peers returned with a firewall that dropped their packets to clients. Two rooms moved, lost 1.1 s of audio, rejoined and moved back.

**Cause.** Only a drain postponed a move to such a peer. Any other move went ahead after 3 s without a checked path.

**Fix.** A move for capacity waits while the owner carries the room's media and the target has a checked path in none of the owner's rooms. It waits before the move starts, because a move defers joins.

**Cost.** The node stays over its capacity meanwhile. It does not try a third peer for a room whose standbys both reach no client.

**Not prevented.** A path counts as checked for about 3 s after a fault. A drain also requires a recent acknowledgement, which a standby obtains only for a draining owner. The moves of a stalling node are unchanged.

**Test.** `TestExcessWaitsForPeersThatReachNoClient`.
