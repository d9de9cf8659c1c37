# Firefox was unheard for 26 s after its outgoing UDP was blocked

**Found by** an independent tester (a model), with an nftables rule during a call. The member still received everything, and got no event. Commit 7f5a4ee recovered in 7 to 8 s.

**Cause.** The node nominated the TCP pair and sent on it. Firefox acknowledged the nomination and kept sending over UDP. Its responses kept the path alive and the beacons
arrived, so neither side acted until Firefox's consent expired.

**Fix.** The node replaces the session if the client answers a check on the nominated pair 2 s after its acknowledgement, while the pair of its latest media is silent and fails its checks.
An outage of the whole link does not meet that condition, and neither does a client that follows a standby, since its pair does not change. A client without signalling keeps its session until it attaches.

**Cost.** An outage of only the outgoing UDP costs Firefox a new session from about 3 s on.

**Not changed.** In the same fault the node does not move Chromium to TCP. Chromium reports `reconnecting` after 5.7 s, the ICE restart restores nothing, and the new session
follows 3 s later. Its gap is 9.6 s, against 7.7 s in commit 7f5a4ee. [A later fix](one-way-outage-silences-member.md) shortened it.

**Tests.** `TestNominationIsIgnoredOnlyWhileNoMediaFollowsIt`, `TestClientThatAnswersOnlyChecksOnItsSecondPairIsReported` and `TestIgnoredNominationReplacesTheSessionOfAnAttachedClient`.
