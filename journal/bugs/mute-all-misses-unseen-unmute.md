# A member stayed audible after a mute-all had answered 200

**Found by** an independent tester (a model).

**Symptom.** A member unmuted in a cut-off region, or just before the request. All its later frames were forwarded.

**Cause.** Sources that the writer saw as off got no mute version, and their sections were not asked.

**Fix.** The mute is one stored version for all members. See [room-mutes.md](../room-mutes.md).

**Tests.** `TestMuteAllOverridesAnUnmuteInFlight`, `TestStandbyAppliesAMuteAllWithoutTheStore`, `TestMuteAllAwaitsAnExposedMemberWhoseSourceIsOff`, `TestNextOwnerCompletesAPartlyStoredMuteAll`.
