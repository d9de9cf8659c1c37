# One rule for `reset` and `dataGap`

**Problem.** After a loss of the store, an owner inferred what was lost: from each member's position, from two replicated bounds (`MaxRosterVersion`, `FinalDataIndex`), from the ages of tokens, and from its contact with its peers. Each fix had added a case ([bugs/false-gap-at-absent-sender.md](bugs/false-gap-at-absent-sender.md)). Testers still found a missing reset, a missing gap, a wrong leave reason, a repeated message, and a reset without any loss.

**Rule.** A room has kept its history if every holder in its header has reported to the new generation, as the same process. Otherwise the header gets a *fork*, with the version up to which the histories agree. The data log gets a gap. A resume token names the latest fork that its client has been told of, and any other gets a `reset`.

The rejected options were reasoned about, not measured.

| Question | Choice | Rejected |
|---|---|---|
| What is the proof? | The owner and both standbys have reported. | The owner alone: a standby may have claimed the room from a paused owner, and be lost. Every node of the cluster: one lost node would fork every room. |
| How does a room know a client's history? | The token has it, so a reset into a dead connection is repeated. | Skipping to unused versions, as after a restore: a surviving owner has staged changes, and would have to give up the room. Per-member state: a standby may lack it. |
| When is it decided? | Before the claim, or when the generation opens at a surviving owner | By the gateway that opens the generation: its write would fence each surviving owner. |
| A cut-off owner has a pending message that a destroyed successor has delivered. | It commits it, under a second index. Clients drop it by its sequence or request ID. | Discarding it: the sender may lack the echo and repeat it anyway, and recipients that had missed it would lose it. |

**Cost.** A room that loses a holder with the store now always gets a gap and a reset, also if nothing is missing or it never had a message. So does every room after a restore. Each room reads up to three node records and writes its header once in a new generation, where it only read its header. A returning sender no longer waits for the standbys. The servers have 202 lines fewer.

**What remains.** A node without a grant can claim a room whose three holders are all unreachable. If it and its own standbys are then destroyed with the store, and the three return, they pass the proof. A tombstone ends that room if the roster had changed and the tombstone survives. Otherwise it forks only when a member resumes with an index that the log lacks (`TestUnknownIndexForksARoomWhoseHoldersHaveAllReported`). No survivor has other evidence of that owner.
