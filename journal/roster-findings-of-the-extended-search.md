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

Extended seed 226 at commit bcb3026 repeated a version, and was traced too. The owner is isolated, its successor commits version 3, every store disk is wiped, and both nodes with that version exit.
The first owner returns and continues from version 2. The members that had seen version 3 get a new roster, and the one whose join it was gets `roster-lost`. That is the same known issue.
