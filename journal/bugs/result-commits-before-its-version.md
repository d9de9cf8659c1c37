# A stored result that was ahead of the log crashed each next owner

**Found by** an independent tester (a model), on real processes. One node's stop crashed four or five of the other five.

**Symptom.** A room had more staged changes than one transaction holds. A keyed `remove` stored its result, and the owner ended before the backlog had committed. The gateway repeated the request to each next owner, which panicked with `restriction.Version 602 exceeds the committed version 597`.

**Cause.** A transaction took every staged `Removal` ahead of the staged changes. A result, an override and a revocation all name the staged version, and a result's "not found" can rest on a staged leave.

**Fix.** Changes and Removals commit in the order of their staging. A change shares its transaction with the Removals that directly precede it, unless those fill one by themselves. So an override no longer commits without its member's update either.
A result whose version the room has not reached is also ignored. That is possible only in a room that was restored over another of its name.

| Rejected | Why |
|---|---|
| Only clamp the result's version | The next owner would answer "not found" about a member whose leave was lost. |
| Suspend the log's pruning while any Removal waits, as before | A busy room would then rarely prune. Only the record of former joins must precede it. |

**Cost.** A revocation commits after the backlog before it. Its answer waited for that already.

**Test.** `TestRemovalCommitsAfterEarlierChangesAndWithTheNextOne`.
