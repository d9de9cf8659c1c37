# A sender that was offline through a takeover made its listeners rejoin repeatedly

**Found by** an independent tester (a model). A speaker's link failed for 16 s, and the owner was killed 0.3 s later. A listener on a clean link rejoined 17 times; at 7f5a4ee it rejoined twice.
If only the speaker's downlink failed, a kill up to 3 s later caused 9. The application was told of each, but only the first restarted ICE.

**Cause.** The new owner has never heard the sender, and has no record that its outage is its own. `WasSenderMissing` then voided each rejoin, since a further failure could hide the sender's return.

**Fix.** A sender does not void a rejoin if a gateway attaches it to this node, and it has answered no check on a path that had worked, for its round trip plus 300 ms. A further failure starts a term, and so costs a further rejoin.

**Results.** In 1,200 simulated rooms, a node failed within 0.7 s after a member's outage began, and again around its end. All rejoins fell from 7,255 to 3,748, with no miss of promise 3 before or after.
With this fix and those for [slow cameras](bug-slow-camera-rejoins-at-takeover.md) and [one-way outages](bug-one-way-outage-silences-member.md), the search's 8,000 schedules from seed 7000000 pass as before.
Of its 4,000 extended ones from seed 7100000, the same three miss promise 3.

**Open.** The first rejoin remains: the takeover may be what has cut the sender off. The repetitions remain for a sender that also has no gateway, or had no path to the new owner.

**Tests.** `TestOutageThatBeginsJustBeforeATakeoverCostsTheOthersAtMostOneRejoin`; without the fix its listeners rejoined up to 11 times. `TestOutageThatBeginsJustBeforeATakeoverCausesNoRejoinOfTheOthers` remains an expected failure.
