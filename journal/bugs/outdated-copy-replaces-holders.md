# An outdated copy of a reused room replaced the holders of the later one

**Found by** an independent tester (a model), with real processes. Rooms had two meetings with a removal in each. After sequential crashes and a wipe of the store, 2 to 12 of 100 accepted the token of the second removal.

**Cause.** The first meeting's holders keep replenishing their copy. `Archive.ApplyDelta` rejected that copy, but took its list of holders. The node then counted on nodes that lacked the later copy, and replaced no failed holder.

**Fix.** The list is taken only with a copy that is not outdated. A standby's copy, which lacks only the room's release, still counts.

**Cost.** None known.

**Test.** `TestOutdatedCopyDoesNotReplaceTheHoldersOfALaterOne` in `internal/cluster/restoration`.
