# A long outage of the client's own link cost its session

**Found by** a review (a model), which asked that no timeout run during such an outage. Tests of that rule then showed two cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A takeover came within 0.7 s of the outage's start, and the outage lasted 10 s more. | The new owner gave the client 10 s to move, unless it had a proof that the client was offline before. | After those 10 s it offers an ICE restart, and replaces the session only 2.5 s after the client has answered. | `TestTakeoverDuringAnOutageOfTheOwnLinkKeepsTheSession`, of which 3 of 6 cases failed; `TestMoveTimeoutWaitsForAnAnswerOfTheClient` |
| Chromium's link was out for over 18 s. | Chromium then reports `failed`, and the SDK asked for a new session, which only Firefox needs. | During a rejoin, Chromium's report is ignored. If that session is really broken, the test of its path replaces it. | "Chromium keeps a peer connection that has failed during an outage" |

In real browsers, with the media link dropped and every gateway stopped, an outage of 25 s replaced Chromium's peer connection before the fix. After it, both browsers kept theirs through 27 s, and were connected again within 0.5 s. One run each.

A new owner whose claim has not committed still ends the session after 10 s. The first version of the fix kept it, and the client then followed a cut-off node with a session that the true owner also held (`TestUnclaimedOwnerConfirmsNoClientThatWasOfflineWhenTheOthersWereTakenBack`).

**Cost.** A Chromium session whose DTLS fails during a rejoin is replaced after 3 s, instead of at once.
