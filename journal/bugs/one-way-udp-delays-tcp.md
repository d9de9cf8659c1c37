# A browser whose UDP was blocked in one direction was slow to move to TCP

**Found by** independent testers (models), as the rest of [an earlier bug](one-way-outage-silences-member.md). A developer (a model) found the third cause while measuring the first fix.

| Cause | Fix |
|---|---|
| After an ICE restart Chromium connects to the standbys over TCP, and often not to the owner. The new session came only 3 s later. | The owner replaces the session 600 ms after a standby's check of that restart has succeeded, if the client still neither answers nor acknowledges it. It does not while it may itself have lost its clients, or just after a standby's silence. |
| The node held only the audio watermark of a member whose packets stopped, and only with a microphone | It holds the video watermark of every such member that publishes a source |
| The client's checks arrived over UDP and the node's did not. Those checks kept the pair from failing, so the node nominated it instead of a working TCP pair. | A pair that has answered no check in its first 600 ms ranks as a failing one |

**Results.** Real processes and browsers, with nftables rules:

| Fault | Before | After |
|---|---|---|
| Chromium, outgoing UDP dropped: unheard for | 4.7 s | 2.8 s |
| The same without a microphone: unseen for | 9.2 s | 4.4 s |
| Chromium, incoming UDP dropped: reconnected after | 2.7 to 9.2 s, in 7 runs | 2.1 to 2.4 s, in 8 |
| Chromium joins under that rule: first sessions that never connect | 2 of 5 | 0 of 5 |
| Chromium, all UDP dropped: unheard for | 2.6 s | 2.1 s |
| Firefox, outgoing UDP dropped: unheard for, or unseen without a microphone | | 1.6 s, 3.5 s |

The rows without a count are single runs. With only the first two fixes, 1 of 7 new sessions stalled when incoming UDP was dropped. [The fault search](missing-sender-repeats-rejoins.md#the-remaining-repetitions) has the same misses as before.

**Cost.** A member without a microphone restarts ICE after 3 s of an outage of its uplink, instead of 5.7 s.

**[Fixed later](unheard-client-rejoins-late.md).** The request still left 1.5 s after the uplink fails. The node needs 0.7 s to tell that from a silent microphone, and a watermark never falls.
Holding it at the client's latest packet throughout was judged on paper: one lost comfort noise packet would then cause a rejoin.

**Tests.** `TestSessionIsReplacedIfItsRestartReachesOnlyTheStandbys`, `TestCameraWithoutMicrophoneRejoinsWhenItsUplinkIsBlocked` and `TestOwnerSelectsTCPIfUDPOnlyDeliversRequests`.
