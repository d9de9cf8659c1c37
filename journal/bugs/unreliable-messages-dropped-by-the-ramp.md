# Unreliable messages were dropped in an idle cluster with a distant node

**Found by** an independent tester (a model).

**How it showed.** Of bursts of 8 messages of 3 KB, half arrived.

**Cause.** The ramp that protects heartbeats from slow start dropped them, although their windows were open.

**Fix.** They wait for the ramp, within the same windows.

**Test.** `TestUnreliableMessagesWaitForTheRamp`.
