# A backup during a restoration saved nothing, and succeeded

**Found by** an independent tester (a model): "Saved 0 keys", under 40 live rooms.

**Cause.** Only gateways and nodes know that the store has lost data, and `backup` asked neither.

**Fix.** `backup` writes a request key, and reads the store on the condition that a gateway has confirmed it. A store without upgraded nodes needs no confirmation, unless it is empty, and neither does one in which no node has registered since a `restore`.

| Option | Verdict |
|---|---|
| A key that marks a restoration | Not enough: it is absent until some process has noticed the loss. |
| Ask the nodes directly | Rejected: the documented firewall rules keep a store's host from their cluster port. |

**A wrong guess.** The request itself raised the revision, and so hid a rollback by one write. `backup` now first leaves the other processes 2 s to reconnect.

**Cost.** A backup takes 2 s longer and needs a writable store. That of a killed cluster, or a full store, needs `--unconfirmed`.

**Tests.** `TestBackupIsCompleteOrFails` and `TestBackupOfDrainedClusterNeedsNoConfirmation`.
