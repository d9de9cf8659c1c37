# Each appointment slowed the heartbeats to an owner

**Found by** a model, while it wrote a test.

**How it showed.** A standby ignored handovers for 8 s, because its latest contact with the owner was always 200 ms old. A hang would have been found 150 ms late.

**Cause.** An appointment set the interval to its standbys to 200 ms, also where this node backed their rooms and needs 50 ms.

**Fix.** Only `UpdateWatches` sets the interval of a watched peer.

**Test.** `TestAppointmentDoesNotSlowTheHeartbeatsToAnOwner`.
