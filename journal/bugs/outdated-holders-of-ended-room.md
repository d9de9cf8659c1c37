# Standbys that had missed a room's end counted as its holders

**Found by** an independent tester (a model). A room ended while its standbys were paused or cut off for 6 to 10 s. Its owner later drained, and the store was wiped.
The standbys wrote back the earlier roster: the removed member was listed again, and its revoked token joined.

**Cause.** The holders of an ended room were those that the header named, whatever they had received. Neither the periodic check nor a drain sent a copy to a listed holder.
The periodic check had the same mistake: it listed a peer as soon as it had sent the copy, although a reset discards that.

**Fix.** A standby must acknowledge the change that empties a room. At the release, the owner removes the others from the holders and tells the remaining ones, so that any of them replaces those later.
Every copy of an ended room is now acknowledged and sent again, as it already was in a drain.

On real processes, 2 of 3 revoked tokens joined before the fix, and 0 of 7 in two runs after it.

**Cost.** One acknowledgement from each standby of an ended room, and one for each batch of copies. Commit 7f5a4ee sends both.

**Tests.** `copy_holders_test.go` in `internal/sfu/control`; each test failed before the fix.
