# After a host's crash, later meetings and absent identities answered 503

**Found by** an independent tester (a model), with real processes, as a regression of [the previous fix](removal-confirmed-beside-old-owner.md), together with two gaps in it.

| Symptom | Cause | Fix |
|---|---|---|
| `end` answered 503 for 24 hours after one offline member had reloaded | A replaced member stayed in the record | It leaves the record, like one that asks to leave |
| The same if that member never returned | It stayed too | A record with one member lasts 30 s: a rival has nobody to forward to or from it |
| An identity that was never in the room got 503 | The request counted as one about any member | The record has the identities |
| 200 beside the old owner, if the new one drained within 4.5 s | The record was not yet written | A move waits for that write, up to 3 s |

**Still open.** Both cases look the same from the new owner as their opposite, since the lost side sends nothing.

- If several members vanish with a host that stays down, `end` takes effect but answers 503 for 24 hours, also for later meetings: `TestEndIsConfirmedAfterSeveralMembersHaveVanishedWithAHost`. Confirming would be wrong if they are talking beyond a partition.
- If no gateway is lost with the owner, a removal is confirmed although the owner may only be cut off: `TestRemovalIsUnavailableWhileAnOwnerWithoutAGatewayServesTheMember`. Refusing it would give every node's crash the cost above.

**Tests.** `TestEndIsConfirmedOnceOfflineMembersHaveJoinedAgain`, `TestEndIsConfirmedOnceTheOnlyMissingMemberHasTimedOut`, `TestRecordedRivalConcernsOnlyItsMembersIdentities` and `TestRemovalIsUnavailableAfterTheNewOwnerHasDrainedAtOnce` in `internal/sfu/control`.
