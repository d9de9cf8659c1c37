# A standby confirmed a removed member's resume after its majority had left it

**Found by** a developer and a reviewer (both models), as the remainder of [two](later-loss-forgets-rival-majority.md) [fixes](successor-forgets-lost-holders.md).
A standby was cut off with a gateway and a node of a third zone, and took a room without media. That node reconnected, and the owner restarted. A removal answered 200, and the standby confirmed the member's resume.

**Cause.** An owner that took its room after a gateway's loss needed no further proof. But a room without media is taken on the proof of a majority, which can end.
The store's side then sees only the loss of one host, and a new owner there confirms.

**Fix.** Until its claim commits, such an owner serves only while it reaches a majority, as any other owner of a room without media does.

| Confirmed removals whose member was still served | Before | After |
|---|---|---|
| Real processes, owner restarted at once | 3 of 3 | 0 of 3 |
| Real processes, owner down for 6 s, 85 s after the reconnection | 1 of 1 | 0 of 1 |
| Virtual time: 6 to 24 nodes, resets or silence, and the owner kept, drained or restarted 0.3 to 85 s after the reconnection | 44 of 72 | 3 of 72 |

In those 3, the request came 1.3 s after the reconnection, before the standby had sent its clients away.

**Cost.** No request answers 503 that did not before. But if the store is down, a gateway and then the owner fail, and later a second zone does, a room without media refuses resumes until the store or that zone returns.
It already did if the gateway failed after the takeover: see `TestMemberWithoutMediaResumesAtAnOwnerWithoutStandbysAndStore`.

**Tests.** `TestRivalWhoseMajorityHasReturnedConfirmsNoResume` fails without the fix. `TestUnclaimedOwnerServesARoomWithoutMediaWithAMajorityOrTheStore` bounds the cost.

**Still open.** The answer is still 200, and the standby serves again if it regains a majority, so the two earlier expected failures stay.
The 200 is also false if the whole majority stays cut off and the successor does not see that. Real processes showed it after 95 s of partition and a crash of the owner, before and after the fix.
Virtual time also showed it with 24 nodes, and with 6 after resets: `TestRemovalIsUnavailableAtASuccessorThatSeesNoLostMajority`.

**Attempt, not kept.** The owner wrote the record of rivals 4.5 s after the loss of a majority, without a request, and cleared it at the room's release if none had come.
That gave 503 in the cases of both earlier tests and after a long partition of the whole majority, and passed `TestLaterMeetingIsEndedAfterOneOfTwoCrashedStandbysHasReturned`.
But after the loss of one host and a rolling restart of the other nodes, an end answered 503 in 2 of 24 cases, and in none without it. In both, each node was down for 8 s.

No rule on the store's side avoids such a 503. With the whole majority cut off, and with it crashed instead, that side's 36,930 messages and transactions were identical in content and time.
Only a node that has reconnected knows that the standby survived, and no message carries that.
