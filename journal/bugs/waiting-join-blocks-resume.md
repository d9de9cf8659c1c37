# A second device's waiting join kept the first from resuming

**Found by** an independent tester (a model). During a store outage a second device's join waited. After a takeover and a gateway restart, the first device could not resume for the remaining 380 s, and got `dataGap`.

**Cause.** The owner replicated the first member's leave intent although the store was down. A new owner cannot know whether that leave has committed, so it answered the resume only after its claim.

**Fix.** A replacing join waits for a write of the header before it replicates the intent. A check of `hasRecentlyFailed` would not suffice, since an idle node notices an outage up to 5 s late.

**Cost.** A replacing join takes one more write. The resume still waits if the outage begins between the two writes; the join may then really have committed.

**Test.** `TestReplacingJoinInAStoreOutageDoesNotBlockAResumeAtANewOwner`. On real processes the resume failed in 2 of 2 runs before the fix, and in none after it.
