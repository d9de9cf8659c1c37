# A member that reconnected during a long replay lost the rest of it

**Found by** a developer (a model), in a [replay to 3,000 members](data-replay-bursts.md). One reader on a slow link shows it too.

**Cause.** Only a connection's position kept messages beyond 60 s. They expired within a second of a disconnection, as did those still in the gateway's queue. The standbys never kept them.

**Fix.** While a connected member is over 5 s behind, and for 60 s after that, the room's messages expire only by size. Each replication carries the remaining time.
A position for each absent member was rejected: the owner does not know how much of what it sent has arrived.

On real processes, a slow reader was offline for 10 s after 90 s, and its owner was killed. It got 276 of 330 messages before the fix, and all after it. The run with 3,000 members was not repeated.

**Cost.** Such a room keeps up to 4 MiB on its owner and standbys for longer.

**Test.** `TestMemberThatReconnectsDuringALongReplayLosesNoMessage` in `internal/sfu/control`.
