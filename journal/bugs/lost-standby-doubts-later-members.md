# After a host's crash, removals of later members answered 503

**Found by** an independent tester (a model), with real processes. A host with a standby and a gateway crashed while the room had no member with media, or its only one left a second later.
Every removal, mute and end afterwards took effect, but answered 503. With [the record in the header](rival-forgotten.md) that would have lasted 24 hours.

**Cause.** Only media from a member that the standby had reached could end the doubt, and none was left. The doubt also covered members that the standby never knew.

**Fix.** A lost standby counts only for the members from before its loss, and only while one of them with media is present or has left without asking to. A repeated removal names its member's ID.

**Cost.** None known. The end of a room still answers 503 if such a member was removed or timed out.

**Test.** `TestLostStandbyDoesNotPreventTheRemovalOfLaterMembers` in `internal/sfu/control`.
