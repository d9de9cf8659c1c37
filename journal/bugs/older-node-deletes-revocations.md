# During an upgrade, older nodes deleted revocations with their ended rooms

**Found by** an independent tester (a model), with real processes. When a node of 7f5a4ee ran for 11 more minutes, 12 to 15 of 19 revoked tokens were accepted afterwards. The changelog's remedy, a repeated removal, answered 404.

**Cause.** That node's scan deletes everything under `rosters/ROOM/`, and ignores `removalExpiry` in the header. It also drops that field from a header that it writes, after which an upgraded node deleted the room too.

**Fix.** Revocations are under `removals/BUCKET/ROOM/`, and the claim of a new room reads them. The scan reads them with the headers.
It claims a room whose header is absent or does not account for them, so that the owner rewrites the header and deletes the expired ones.

**Cost.** One more range read in the claim of a new room and in each step of the scan. Revocations under the earlier key, which no release wrote, are not read.

**Limit.** A node of 7f5a4ee neither records nor checks revocations while it owns a room. The changelog says so.

**Tests.** `TestRemovalSurvivesDeletionOfItsRoomByOlderProgram`, `TestRemovalSurvivesHeaderThatOlderProgramHasWritten` and `TestExpiredRemovalWithoutAHeaderIsDeleted` in `internal/gateway`.
