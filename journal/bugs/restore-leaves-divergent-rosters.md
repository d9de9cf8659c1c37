# After a restore, members of one call kept different rosters

**Found by** independent testers (models). A client that had seen version 6 resumed in a room restored to version 1. It kept a member who was gone, missed
a newcomer, and dropped the newcomer's messages, whose member ID a lost guest had used.

**Cause.** A version ahead of the room's counted as up to date, both SDKs ignored a lower snapshot, and the restored room issued its versions again.

**Fix.** `restore` writes a floor, and each room skips above it at its first claim. The snapshot then has a higher version, which the SDKs of 7f5a4ee accept too, and no ID repeats.
For a loss that nothing records, the owner sends a snapshot with `reset` to a client that is ahead of it, after a write has proved that no later owner exists.
It also remembers the version that it loaded until each member has attached, because the room may have passed the client's version by then.

| Option | Verdict |
|---|---|
| Only a lower snapshot | Not enough: IDs repeat in webhooks and data messages, and old SDKs ignore it. |
| Skip to the version that the client names | Rejected: it is unsigned, and one client could use up the 32-bit member IDs. |
| Rewrite each header in `restore` | Rejected: it misses the rooms created after the backup, and the restored data would differ from the file. |
| A fixed skip | Two restores of one backup would issue the same versions. The floor is therefore at least four for each second since 2026. |

**Cost.** Versions have a gap after a restore, and member IDs reach nine digits. `joined` has a new field, and the store a new key.

**Tests.** `TestRestoredBackupIssuesNoNumberAgain`, `TestClientOfOtherHistoryGetsSnapshot`, `TestResetReplacesLaterRoster`, and the reset in test/web/membership.test.js.
