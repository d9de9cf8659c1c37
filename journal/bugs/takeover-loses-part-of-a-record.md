# A takeover lost up to 8 s of a call's record

**Found by** comparing records with emulated links.

**Cause.** A record travelled only with its member's session, which is replicated every 5 s while nothing in it changes. A fault that began in that time, such as the overload before a crash, was missing.

**Fix.** The room's replication message of each second carries the records that have changed, to the first standby. Replicating the whole member each second was rejected: it is about 900 bytes instead of 160, and each copy is a command to the standby's worker.
A failure still loses the sample in progress and the one that awaits the message, at most 2 s, which `measuredMs` omits.

**Cost.** About 160 bytes and 6 µs of gob for each participant and second, by the figures of `call-records.md`. It was not measured again.

**Tests.** `TestRecordCoversTheTimeBeforeATakeover` in `internal/testbed/sim`.
