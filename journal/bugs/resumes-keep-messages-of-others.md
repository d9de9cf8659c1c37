# One member's resumes kept a message for another beyond its 60 s

**Found by** an independent tester (a model), as a regression of [the retention for brief resumes](messages-expire-between-brief-resumes.md).

**Cause.** A client's index is that of its own last message, so it stays behind a later one for someone else. Each resume then counted as far behind, and extended the room's retention.

**Fix.** Only a retained message for that member counts, for a resume and for a connected reader.

**Test.** `TestResumesOfAnotherMemberDoNotKeepAnAddressedMessage` in `internal/sfu/control`.
