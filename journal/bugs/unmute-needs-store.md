# Unmuting did nothing while the store had no quorum

**Found by** an independent tester (a model): the talker's SDK showed the microphone as on, and nobody heard it for 15 s of 15.

**Cause.** The node forwarded the sources of the committed record.

**Fix.** The owner keeps the member's latest update beside the record, replicates it, and forwards what the record would publish after it. Rights and mutes are in the record, so they still hold.
The member was heard 41 ms after the call, against 51 ms with a working store.

Announcing the uncommitted state to other members, as a0b6490 did, was rejected: the roster promises that clients see only committed changes.
So a member can be heard while the roster still shows the microphone as off, and a camera that the roster lists as off gets its tile only after the commit.

**Cost.** One more field in the replicated state, and one more replication message for each update.

**Test.** `TestUpdatesTakeEffectWhileTheStoreIsDown` in `internal/gateway`.
