# An overtaken attempt is accepted after the loss of all of a room's nodes (open)

**Found by** an independent tester (a model), with real processes.

**How it showed.** Attempt 2 was confirmed, and all nodes were killed and restarted. A delayed `join` with attempt 1 then got `joined`, not `stale-attempt`. The client's next attempt resumed, and no lasting harm was seen.

**Cause.** `bindAttachment` compares with the member's replicated state, which the store does not have. If the later connection is still open, its gateway attaches it again, and the delayed attempt is refused.

**Attempts.** A `join` with attempt 1 whose member exists must have been overtaken, unless it has created that member itself.

| Rule after a claim without a replica | Result |
|---|---|
| Refuse such a join once | The test passes. But a join that committed just as the nodes crashed gets a false `stale-attempt`: `TestJoinThatCommittedAsAllHoldersCrashedIsNotStale`. |
| Only if the gateway has sent no earlier `Attach` for that connection | The test still fails. The gateway first tries the owner in the header, so the claiming node gets the second `Attach`. |
| Store the join's attempt in the member's record | Not built. It changes the stored format, and misses every attempt after the one that committed. |

**Why no complete fix exists.** A resume or repeated join is confirmed while the store is down, so it leaves nothing on a disk. Let attempt 2 be delayed, and every node and gateway crash.

1. Attempt 3 was confirmed during a store outage before the crash. Attempt 2 must get `stale-attempt`.
2. The client made no attempt 3, and waits for the reply to attempt 2. It must get `joined`.

The new processes have the same store and the same message in both. Refusing it in both only moves the choice to attempt 3, which an attempt 4 may have overtaken.

**Test.** `TestOvertakenAttemptIsDiscardedAfterAllHoldersHaveCrashed`, an expected failure.
