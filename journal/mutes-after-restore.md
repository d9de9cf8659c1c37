# Mutes after a restore from a backup

**Found by** an independent tester (a model), and repeated on real processes with the Go SDK. The figures are frames heard in 2 s.

| Member | Current SDK | SDK of 7f5a4ee |
|---|---|---|
| Muted before the backup, and unmuted after it | 0 | 0 |
| Muted after the backup, while its application keeps sending | 0 | 100 |

The first row is deliberate, and the JavaScript SDK has the same `restorePublishing`. After a reset, a client cannot order its requests
against the mutes of another history. If it repeated them as new, it could undo a mute that it has not seen. So the mute prevails.

In the second row, no server has a record of the mute, and the earlier SDK follows the restored roster. Only an upgrade of the SDK fixes that.

No code has changed. `docs/operations.md` states both, and the README has the second.
