# Tombstones

**Problem.** After a loss of the store, the latest report of a room prevailed. A dropped holder's outdated copy therefore revived an ended room, or a removed member, whenever the later copies were gone.
Four rules tried to keep the final copy alive. `revival_test.go` reproduced six paths past them: the later holders crash, a standby fails just before the release, the name is reused on other nodes,
an outdated copy vouches for a later image of a rolled-back disk, a second loss, and a copy that was sent without a grant.

The mistake was to keep the *later state*, which is large and lives on three nodes. The opening only needs the fact that a later state existed, which is small enough for dozens of processes to keep.

| Option | Why not |
|---|---|
| A copy counts only if every holder that it names agrees or reports | A node that is no holder can claim a room whose holders are all away. None of them learns of it. |
| A copy counts only if no process has been retired since it was verified | One crash beside the loss would end every room. |
| A copy counts only if it was verified recently, by the store's clock | It ends a live room behind a long partition, and the threshold is a guess. |
| Gateways watch the holders of every room | Three events for each meeting go to every gateway, and nothing is left if the gateways restart during the outage. |
| One tombstone for each room, deleted when every node has passed it | One lost node that is not retired stops all deletion. |
| A tombstone in the transaction that drops the holder | It ends a room that has not changed since, although a copy of its latest version exists. It also adds watch traffic at the peak of a failover. |
| **A tombstone for each dropped holder, once the roster has passed its copy** | Chosen |

**Rule.** The opening ends a room whose latest report is below a tombstone. The processes that know a node's record also know its tombstones.

- A tombstone states only a version that the writer has seen committed. It follows in the next transaction. With the change's own version, a lost reply would end a room whose owner is alive.
- A meeting without a fault writes none, and a takeover writes one at the next change. A drop costs at most two.
- A copy confirms a later stored header only if that header names its node. Otherwise the node's tombstone may be below the header.
- A report repeats the tombstones of its header, and an end at the opening writes those of its holders. Both serve a second loss.
- A copy that was sent without a grant is covered by its sender's tombstone. So a tombstone outlasts its need by the retention, and such a copy is dated before any pause of its recipient.
- A section needs nothing new: its holders are holders, and one writer commits both the versions and the drops.

**Checks.** The model has 148,000 states in CI and 5.3 million with two changes of holders, and nine mutants fail. Three changes did not finish in 7 minutes. It leaves out copies without a grant and reused names, which the tests cover.
With the opening's check disabled, 16 of 40 search schedules of the new shape fail, and 5 of the 40 of `TestRandomStoreLossesReviveNobody`. Before, the search excused everything in a room whose last copy was destroyed.

**Found on the way.** A standby that was paused for over 10 minutes lost its copy as it woke, even if that was the only one: its role ended before the sweep had renewed the copy.
The retention now starts when the role ends.

The search's first oracle also bound a 202, and 1 of 400 schedules failed it. The store had just been down, so a silent standby was still a holder when its owner and the store were lost.
That is the limit below. A tombstone for a holder proves nothing, since the owner keeps sending to it.

**Limit.** A holder that lags and has not been dropped looks like the survivor of an ordinary crash, and so does a copy whose tombstone every process has lost. The opening does not await gateways,
so a tombstone that only a cut-off gateway has can come too late.

**Cost.** Each tombstone is one put and one delete, sent to the gateways and one cell. A revocation in a long-ended room no longer survives a rolling restart and a loss; the generation refuses its token.

## A later attempt at the limit

A restored backup now refuses the resumes of its members, so the same rule was tried for every room that has not provably kept its history. It takes three lines.
Eleven tests of store losses then failed, among them `TestRandomStoreLossesLoseNoChange` and `TestLargeMessagesSurviveALossOfTheStoreWithTheOwner`.
The loss of the store and one holder is promised to keep a call, and such a room can prove nothing. The attempt was not kept.

It would not close the limit either. If an outdated disk survives and no process does, every input equals that of a restart without a loss (`TestOutdatedDiskThatIsTheOnlySurvivorRevivesNobody`).
Only ending every call at each restart of the cluster would.
