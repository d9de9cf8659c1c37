# The extended search's findings on promise 1

At commit 8d612ac, 24 of 8,000 extended schedules from seed 91000000 broke promise 1. Each minimized schedule wipes or rolls back every store disk, and kills nodes.
All were read, and two were traced in the servers' logs.

| Seeds | Reading | Verdict |
|---|---|---|
| 17 | Every node exits, or at least three do, before the room is written back | No copy is left |
| 91000038, 91003624, 91004849, and 91001115 (traced) | The owner commits while its standbys are cut off or not yet appointed, and then exits | No copy is left. Waiting for a standby would stop joins whenever one node is down in a cluster of two |
| 91000172, 91003746 | Three nodes exit in turn, while the store is down and cannot record their replacements | No copy is left |
| 91007048 (traced) | The holders write the room back, and are then paused. A newcomer's join makes another node claim it | Nothing is lost. That node cannot tell whether a later copy exists, so it skips versions, as documented; the checker reports the skip |

The first three rows are the known issue of `TestOpenFindingsKeepTheRoster`. A fix needs a copy on a disk outside the store.
