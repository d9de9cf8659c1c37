# A reset although the store had lost nothing

**Found by** an independent tester (a model).

**How it showed.** Two owners crashed in turn, each before its standbys had its last state. A member got a reset from version 3 to version 3.

**Cause.** The second standby had the member's `MaxRosterVersion`, and not its removal.

**Fix.** That bound is deleted. A reset needs a [fork](../room-history.md), and so a new generation.

**Test.** `TestOutdatedStandbysCauseNoResetWithoutALossOfTheStore`.
