# A resume after a takeover waited for the store

**Found by** a model, in `sim`, while it traced the longest gaps after the loss of a region.

**How it showed.** A client reached another gateway, and got its offer up to 1.5 s later, just after the new owner's claim had committed.

**Cause.** The gateway had dropped the takeover's announcement, since it had no client in that room yet. Its lookup needed the store, which was electing a leader, and the header named the lost owner.

**Fix.** A gateway remembers each announcement for 15 s, and attaches a resume to that owner if it answers. One that denies the room is forgotten. Joins and admin requests still look the room up.

**Test.** `TestResumeAfterATakeoverNeedsNoLookup`.
