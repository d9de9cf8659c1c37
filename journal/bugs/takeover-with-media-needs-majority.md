# A call with media was refused signalling during a store outage

**Found by** a reviewer (a model), with real processes, as a regression of [the majority rule](rival-serves-without-its-majority.md).

**How it showed.** The store and an unused gateway were down. Both clients had an outage of 1.7 s that closed their WebSockets, and the owner, one of two nodes, was killed during it.
The standby took over when they answered. Audio flowed, but each resume got `unavailable`: in 4 of 4 runs, and in 0 of 3 before that rule.

**Cause.** `isAwaitingProof` stays set after the media has returned, so `promote` set `isTakenByMajority` for a takeover that used no majority.

**Fix.** `promote` also requires that the room has no media. The reviewer's script then had no refusal, in one run each with two and three nodes.

**Cost.** None was found: such an owner needs the proof of its clients' media, as before that rule.
The rule's own cost stays. If two of three nodes crash in turn while the store and a gateway are down, a room without media is disconnected, which commit 7f5a4ee did not do.

**Test.** `TestTakeoverAfterTheMediaHasReturnedNeedsNoMajority` fails without the fix.
