# A cancellation or revocation in a released room was confirmed before any standby had it

**Found by** an independent tester (a model), who destroyed one of four nodes and every store disk just after the confirmation. 6 of 32 cancellations and 6 of 32 revocations were lost in released rooms, and none in occupied ones.

**Cause.** An empty room is claimed without standbys, so the wait for their acknowledgements ended at once. They were appointed only at the next maintenance.

**Fix.** After the commit, a room without standbys appoints those that it needs, and waits for them.

**Cost.** One more store write and one round trip before such a confirmation.

**Test.** `TestRemovalInReleasedRoomReachesBothStandbysBeforeItsConfirmation` in `internal/sfu/control` fails without the fix. The tester's script loses nothing in 2 runs.
