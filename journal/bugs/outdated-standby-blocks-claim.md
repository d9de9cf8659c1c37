# A standby with an outdated owner kept a section from being claimed

**Found by** the fault search, seed 400570042.

**How it showed.** A room that spanned nodes was ended, its owner paused, and its region then crashed for 7 s. Every later `remove`, `block` and `demote` of that room answered 202, still 45 s after the repair.

**Cause.** The first standby had claimed two empty sections, and crashed before its snapshot reached the second standby. That one kept its expired grant, as it does for a room without media, and read the header. A header with a later owner that still lists the grant meant "wait for the snapshot", without a limit. Meanwhile the standby answered every lookup with the first owner, so no node claimed the sections. By the code, the same holds for a whole room without media.

**Fix.** That wait ends after `GrantLifetime`, like every other silence of an owner. The standby closes its replica and keeps the archived copy, and the next lookup claims the room.

**Cost.** A later owner that cannot reach this standby for 3 s must appoint it again.

**Tests.** `TestExpiredGrantClosesIfItsLaterOwnerSendsNoSnapshot`, and `successor-fails-before-its-snapshot.yaml` in the search's test data.
