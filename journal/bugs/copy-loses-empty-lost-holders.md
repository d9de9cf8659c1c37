# A restored room awaited a host that had never held it

**Found by** a reviewer (a model), with real processes, in [the fix that added `lostHolders`](successor-forgets-lost-holders.md). The store lost its data, and a standby restored a room without media.
Another host failed, a standby restarted, and the room's end answered 503.

**Cause.** A standby's copy travels as gob, which decodes an empty list as nil. In `LostHolders`, nil means unknown, so every lost node was awaited.

**Fix.** The sender of a copy replaces an empty list by the owner's address. An extra address is safe, and a claim of the restored room lists that one anyway. No message, format or reader changes, and an older program's copy stays unknown.
With real processes the end answered 503 in 2 of 2 runs before, and 200 in 2 of 2 after.

**Cost.** One address in each replicated header. A released room has no owner, so its restored header lists an empty address until its next owner's first write after the claim.

**Tests.** `TestEmptyLostHoldersStayKnownInAStandbysCopy` and `TestEndOfARestoredRoomIsConfirmedBesideALostHostThatNeverHeldIt` fail without the fix.
