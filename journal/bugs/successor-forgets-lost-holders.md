# A successor took a cut-off standby for a node without a replica

**Found by** a reviewer (a model), with real processes, in [the fix for an earlier lost host](earlier-lost-host-prevents-confirmation.md). A standby was cut off with a gateway and a majority, and took a room without media.
The rest of that majority was reconnected, and the owner was down for 5 s. A removal answered 200 in 6 of 6 runs, and the standby still confirmed the member's resume. Before that fix it answered 503.

**Cause.** The owner awaits a node that was lost earlier only if it was a holder. The list of lost holders was in the owner's memory, and the header no longer named the replaced standby.

| Option | Result |
|---|---|
| Exclude only nodes that were lost before the oldest member joined | Not built. The rival can serve members who have since timed out on this side, and the roster has no join times. |
| Exclude only nodes that were lost before the room's `CreationTime`, or under this owner | Passed the reviewer's script. But it compares two hosts' wall clocks, and answered 200 at a successor whose clock was a minute behind. |
| Also read `FailedStandbys` of any age | No gain. It omits standbys without a media path, and has only the latest replacement. |
| List the lost holders in the header. Chosen. | Needs no clock. |

**Fix.** The header has the optional field `lostHolders`. The write that replaces a holder also lists it, so no crash separates the two. An older program drops the field.
It then stays absent, and the owner awaits every lost node. The script now gets 503 in 3 of 3 runs, and that of the earlier lost host still has no failure with three or six nodes.

**Cost.** A header grows by 17 bytes, and by the address of each lost holder that is still registered or watched. No write is added.
An earlier lost host still causes 503 in a room that it once lost, or that a node of 7f5a4ee has owned, until that room is deleted.

**Tests.** `TestRivalWhoseMajorityHasReturnedOutlastsTheOwner`, `TestSuccessorAwaitsARivalAfterAnotherStandbyHasFailed` and `TestSuccessorWithAnEarlierWallClockAwaitsTheReplacedStandby` fail without the fix.
`TestClaimListsTheReplacedHoldersInItsOwnWrite` and `TestLostHoldersStayUnknownAfterAnOlderProgramsWrite` cover the field.

**Still open.** [An owner that drains or restarts at once](later-loss-forgets-rival-majority.md) leaves its successor no lost majority to see.

A second reviewer (a model) showed two more cases with real processes.

- The rival's registration ends after a minute of silence, or with the store's data. A successor then does not watch it, and a removal answers 200 after any change of owner (4 of 4 runs, and 3 of 3 before the fix). `TestUnregisteredRivalWhoseMajorityHasReturnedOutlastsTheOwner` is the expected failure.
  That rival [no longer serves without its majority](rival-serves-without-its-majority.md).
- A standby's copy travels as gob, which decodes an empty list as nil. A room that is restored from it has unknown lost holders, so an earlier lost host causes 503 there as before its fix (2 of 2 runs).
  Reading nil as empty would restore the false 200 for an older program's copy, so a repair seemed to need a new field in the message. It was [fixed without one](copy-loses-empty-lost-holders.md).
