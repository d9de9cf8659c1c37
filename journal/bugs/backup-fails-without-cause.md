# `backup` failed long after a wipe, and named no cause

**Found by** an independent tester (a model), as a lead: it failed 90 to 120 s after a wipe that followed node losses. On real processes, with six nodes:

| Before the wipe | `backup` from 25 s after it |
|---|---|
| Three nodes killed, the last 5 s earlier | Fails with "try again, or pass --unconfirmed to save the store of a stopped cluster" |
| Three killed 80 s earlier, three drained, two killed, or one paused | Succeeds |

**Cause.** Three nodes that have not reported since a loss may hold every copy of a room, so a gateway confirms no backup for 10 minutes. It had no way to tell `backup` why.

**Fix.** The gateway writes its refusal beside the request. `backup` prints it: the addresses, the remaining time and how to end the wait; or the awaited rooms; or that a restoration runs; or that no gateway has answered.

**Rejected: a shorter wait.** A refused connection does not prove that a node has exited, and such a node may have created a room through another gateway. The backup could be incomplete.

**Cost.** One more write by each gateway that refuses a backup. The wait itself remains.

**Test.** `TestBackupNamesTheNodesThatItAwaits`.
