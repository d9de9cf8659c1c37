# A sender that is offline through a takeover makes its listeners rejoin repeatedly

**Found by** an independent tester (a model). A speaker's link failed for 16 s, and the owner was killed 0.3 s later. A listener on a clean link restarted ICE 17 times; at 7f5a4ee it rejoined twice.
If only the speaker's downlink failed, a kill up to 3 s later caused 9.

**Cause, by reading.** The new owner has never heard the sender, and has no record that its outage is its own. `WasSenderMissing` then voids each rejoin, since a further failure could hide the sender's return.

**Open.** No fix was tried. The restarts keep the session, and interrupt no media.

**Test.** `TestOutageThatBeginsJustBeforeATakeoverCausesNoRejoinOfTheOthers`, an expected failure.
