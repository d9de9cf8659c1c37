# An owner without a standby echoed messages that only it held

**Found by** an independent tester (a model), on two nodes whose connection was reset.

**Symptom.** The owner echoed a message and was killed. A member who was offline for 2 s got `dataGap` and no message.

**Cause.** Without a standby, the owner wrote the header before an echo, and not the message.

**Fix.** It writes the message to the store first, under its epoch. A successor that cannot get the owner's log reads those keys. It still reports a gap, because the store holds only what was echoed alone.
Waiting for a standby was rejected: a cluster of two would have no chat while one node is down.

**Cost.** A second store write for each batch of up to 64 KiB, only while a room has no standby. Such text is on the store's disks for one to two minutes. Backups omit it, and the earlier release ignores the keys.
The only node of a cluster still echoes from memory.

**Tests.** `data_storage_test.go` in `internal/sfu/control`, and `TestBackupOmitsDataMessages`.
