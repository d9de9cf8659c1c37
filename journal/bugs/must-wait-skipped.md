# `mustWait` was skipped for an identity that had been present

**Found by** an independent tester (a model), by reading.

**Symptom.** A member whose new token had `mustWait` joined at once.

**Cause.** Any previous member that was not waiting counted as admitted.

**Fix.** A record inherits whether a host has admitted the identity.

**Tests.** `TestOnlyAHostsAdmissionOverridesMustWait`.
