# The successor of a cut-off standby confirmed a removed member's resume

**Found by** a reviewer (a model), with real processes, as a gap in [the majority rule](rival-serves-without-its-majority.md).

**How it showed.** Both standbys of a room without media were cut off with a gateway. The first took the room, and then drained or restarted, so the second had it.
The first reconnected, and the owner restarted. `POST remove` answered 200, and the second standby, alone in one of three zones, confirmed that member's resume.

**Cause.** A planned move and a takeover from a restarted owner wait for no proof, so neither set `isTakenByMajority`.

**Fix.** Both set it if the previous owner has replicated no header with its own claim. Setting it for every move would refuse resumes after one drain of two nodes in a store outage.

| Runs in which the removed member resumed | Before | After |
|---|---|---|
| Drain | 3 of 3 | 0 of 2 |
| Restart | 2 of 2 | 0 of 2 |

**Cost.** If the store and a gateway are down, and two of three nodes drain in turn and stay down, a room without media refuses resumes until the store or one of them returns.
In virtual time it stayed connected after one drain, after a rolling restart, and with every gateway running.

**Test.** Both cases of `TestSuccessorOfARivalConfirmsNoResumeWithoutAMajority` fail without the fix.

**Still open.** The removal still answers 200, and the standby serves again if it regains a majority.
