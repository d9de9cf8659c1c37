# A removed token key still opened `/status` and the profiles

**Found by** an independent tester (a model).

**Symptom.** After the documented rotation, nodes and store members accepted only the removed key.

**Cause.** They read the keys once, and the procedure restarts only the gateways.

**Fix.** A monitoring port reads the configuration file and the keys for each admin token, and refuses it if they are unreadable. A list in a flag or the environment still needs a restart.

**Tests.** `TestMonitoringPortFollowsAKeyRotation`.
