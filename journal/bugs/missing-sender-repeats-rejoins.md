# A sender that was offline through a takeover made its listeners rejoin repeatedly

**Found by** an independent tester (a model). A speaker's link failed for 16 s, and the owner was killed 0.3 s later. A listener on a clean link rejoined 17 times; at 7f5a4ee it rejoined twice.
If only the speaker's downlink failed, a kill up to 3 s later caused 9. The application was told of each, but only the first restarted ICE.

**Cause.** The new owner has never heard the sender, and has no record that its outage is its own. `WasSenderMissing` then voided each rejoin, since a further failure could hide the sender's return.

**Fix.** A sender does not void a rejoin if a gateway attaches it to this node, and it has answered no check on a path that had worked, for its round trip plus 300 ms. A further failure starts a term, and so costs a further rejoin. That proved wrong in [one case](previous-owner-yields-after-rejoin.md).

**Results.** In 1,200 simulated rooms, a node failed within 0.7 s after a member's outage began, and again around its end. All rejoins fell from 7,255 to 3,748, with no miss of promise 3 before or after.
With this fix and those for [slow cameras](slow-camera-rejoins-at-takeover.md) and [one-way outages](one-way-outage-silences-member.md), the search's 8,000 schedules from seed 7000000 pass as before.
Of its 4,000 extended ones from seed 7100000, the same three miss promise 3.

**Open.** The first rejoin remains: the takeover may be what has cut the sender off. Until the fix below, the repetitions remained for a sender that also has no gateway, or had no path to the new owner.

**Tests.** `TestOutageThatBeginsJustBeforeATakeoverCostsTheOthersAtMostOneRejoin`; without the fix its listeners rejoined up to 11 times. `TestOutageThatBeginsJustBeforeATakeoverCausesNoRejoinOfTheOthers` remains an expected failure.

## The remaining repetitions

**Cause.** A missing sender voided each rejoin in case a further failure went unnoticed. That is possible only while a proof is waived. Otherwise a further failure starts a term, and so costs a further rejoin.

**Fix.** A sender voids a rejoin only while the owner lacks a current proof from a standby, the cluster, the roster or its own delivery.
A listener now rejoins once instead of 27 times for a sender without a gateway, and instead of 17 times for one without a path.

**Results.** 5,000 simulated rooms of two to four, a third of the links weak. A node or zone fails within 0.7 s after one member's outage begins, and three quarters have a second fault around its end.

| | Before | Rule removed | This fix |
|---|---|---|---|
| Rejoins of the 9,846 other members | 13,142 | 9,612 | 9,704 |
| Those with more than three | 751 | 119 | 135 |
| Runs that miss promise 3, where the checker knows the outage | 0 | 0 | 0 |
| The same among about 1,000 runs in which it does not, and so excuses nothing | 338 | 340 | 339 |

Removing the rule gains little more, and gives up the cover during a waiver. In its two further misses a new owner took over while the sender's uplink was out, and the listener had rejoined at that time only with the rule.
The last column includes the fixes for [one-way UDP](one-way-udp-delays-tcp.md). With both, the search fails the same schedules as before: 13 of 3,000 extended ones from seed 1, one of them on promise 3, and 2 of 8,000 from seed 500000.

**Open.** The first rejoin remains. A listener that is its node's only working client, on a lossy link, still rejoins every few seconds. Its losses seem to end the node's delivery term.

**Test.** `TestSenderWithoutAGatewayOrAPathCostsTheOthersAtMostOneRejoin`.
