# Clients that resumed at the last gateway started no takeover

**Found by** an independent tester (a model), by reading, and then reproduced in virtual time.

**Symptom.** Two of three zones hung, with the store and the gateway of every client. The clients resumed at the last gateway and reported silence, and the standby there did not take over.

**Cause.** A gateway reported only the rooms whose route led to a silent owner. Without the store, a new route has no owner.

**Fix.** For such a route it uses the node that last listed the room in a heartbeat reply.

**Cost.** One client's outage at a minority's gateway can cause [a false takeover](false-takeover-lasts.md) through a resume too. The wait for the report remains, because nothing else tells this failure from a partition.

**Test.** `TestLastZoneTakesOverOnceClientsResumeThere` in `internal/sfu/control`.
