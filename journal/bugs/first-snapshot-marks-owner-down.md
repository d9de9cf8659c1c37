# A gateway's first snapshot marked a running owner as down

**Found by** a developer (a model), as a limit of the snapshots' differences.

**Symptom.** A roster of 1,000 members takes seconds on a link of 500 kbps. The gateway told the clients of that node's other rooms that their owner was down.

**Cause.** The snapshot was one message, and the heartbeat replies waited behind it.

**Fix.** Its text goes in parts of 4 KiB, and no reply counts as due before the latest part. A window, as between nodes, would have added round trips to a join.
Only parts count: other traffic from a node would hide a failure of the path towards it.

**Cost.** A gateway notices a node's failure only after the parts that were under way. Each part is compressed alone. Below 260 kbps, one part again takes too long.

**Tests.** `TestFirstSnapshotOnASlowLinkKeepsTheOwnerUp`, `TestSplitSnapshotIsJoinedOnlyFromAllItsParts`.
