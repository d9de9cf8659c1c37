# The scan adopted a stale copy and undid a removal (partly open)

**Found by** a reviewer (a model), with real processes.

**How it showed.** One of four nodes was paused for 4 s, lost its roles, and kept copies of 100 rooms with one member each. Each member was removed. The other nodes were paused, every store disk was wiped, and they continued 100 s later.
No client connected meanwhile. `GET members` listed removed members during and after the pause, and their revoked tokens joined. Commit 7f5a4ee listed them too, and has no revocations.

**Cause.** The former holder wrote its copy back. Gateways await only occupied rooms. `adoptIfOrphaned` took the missing registration of the copy's owner for its exit, and claimed the room with an epoch above that of the later copies.
[Scanned copies of occupied rooms](unreleased-room-has-no-revocation-copy.md) are a second source of stale copies.

**Fix.** After a loss, the scan neither adopts nor repairs a room while a node from before the loss has not registered again, for up to 10 minutes. It waits one minute more, in which that node writes its copies back.

That alone ended the loss, but kept the stale members listed for longer, since no owner timed them out. So a gateway that lacks the reports of three nodes now also answers `unavailable` for a roster whose members no owner reports, as it did for an absent room.

| Of 100 rooms, one run each | Listed during the pause | Listed after it | Revoked tokens that join |
|---|---|---|---|
| Before | 20 | 9 | 48 |
| The scan waits | 75 | 0 | 0 |
| The gateway refuses too | 0 | 0 | 0 |

With a restart of all nodes as the source of the copies, the last row was the same.

**Cost.** If a node fails for good together with the store's data, the members of any room that has lost its holders and clients stay listed for up to 11 minutes more. A client's return still recovers such a room at once.
A node sees no registration outside its cell, so a large cluster can have that delay after any loss. While three nodes are missing, a new room's roster is unavailable until its owner's next heartbeat reply.

**Still open.** A join claims the stale copy or creates the room again, and the later revocations are lost. By the code, so does a resume or a server API request.
No reachable process knows that the room had a later state, so a wait would have to stop every new room for 10 minutes. It was not built.
Also by the code, a node that starts after the restoration knows of no missing node and does not wait, and the stale roster is listed if fewer than three nodes are missing because the other holders have restarted.

**Tests.** In `internal/sfu/control/stale_copy_test.go`:

| Test | Shows |
|---|---|
| `TestScanAdoptsNoStaleCopyWhileTheLastHoldersArePaused` | The loss, without the fix |
| `TestStaleCopyIsNotListedWhileTheLastHoldersArePaused` | The stale roster, without the fix |
| `TestScanAdoptsAStaleCopyWhoseLastHoldersHaveExited` | The bound of the wait |
| `TestRevocationSurvivesAJoinWhileTheLastHoldersArePaused` | The open case, as an expected failure |
