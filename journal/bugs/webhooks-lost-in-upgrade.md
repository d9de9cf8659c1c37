# The upgrade from commit 7f5a4ee lost webhook events

**Found by** an independent tester (a model). The documented rolling restart, at about 170 roster changes a second, lost 1 to 4 of 5,000 events. No node logged it.

**Cause.** A node of that commit drops the events of a write that is in flight at its handover, and records no progress in the header. The new owner then began after the stored version.

**Fix.** That program replicates a version only after it has queued its events. So if the header has no progress, an owner that takes over begins after the last version that was replicated to it.

| Ten drains of an old node to upgraded ones, about 18,000 events | Lost | Repeated under another `Webhook-Id` |
|---|---|---|
| Before | 24 | 0 |
| From the version at the takeover | 0 | 22 |
| Also counting the replications that arrive between the takeover and the claim | 0 | 0 |

**Cost.** If the old owner's last replication is later than the claim, or lost, its events repeat under another ID, since that program's IDs are random.

**Still open** when the next owner also runs that commit, as at the first drain of an upgrade. No new code takes part in that handover, and nothing records which events were dropped.
A later owner could only post the whole log again, under new IDs, which would repeat ten minutes of every room's events. CI does not run that commit, so there is no test.
A later independent tester (a model) traced the remaining losses, and 6 of 6 were in moves between two nodes of that commit. This fix also caused [a regression](partition-repeats-old-owners-webhooks.md).

The tester also found that the release archive lacked `CHANGELOG.md`, which has the upgrade's steps. `deploy/build-release` now packs it.

**Tests.** `TestNewOwnerPostsTheLastWriteOfAnOwnerThatRecordsNoProgress` and `TestNewOwnerRepeatsNoWriteThatAnOwnerWithoutProgressSawAfterTheHandover` in `internal/sfu/control`.
