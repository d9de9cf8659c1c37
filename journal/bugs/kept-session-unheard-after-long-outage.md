# A kept session was unheard after an outage of 32,768 packets

**Found by** an independent tester (a model). All nodes were cut off or paused for over 656 s, or 164 s with frames of 5 ms. A member who kept its session through the rejoin was then unheard:
for minutes in a young call, and for good in one whose packet index had passed 32,768. Commit 7f5a4ee replaced the session at each rejoin.

**Cause.** The client numbers its packets through the outage. SRTP and the forwarder extend a 16-bit sequence number to the nearest value, so each took the new packets for old ones.

**Fix.** The worker fails a session that has sent RTP when an authentic packet ends a gap of over 40 s, and the owner offers a new one. That covers audio, video and retransmissions of up to 800 packets a second each.
SRTCP has an explicit index, so it ends the gap even if every RTP packet is refused. Replay protection is unchanged.

A new owner does not know the gap: its replica has only the time of the latest RTP packet, which is also old for a muted member. Its cipher already tries the next rollover counter, which covers 98,304 packets.
Beyond that, it fails the session if that time is old or unknown and a stream's first 11 packets are refused.

| Real processes, frames of 5 ms, 180 s | Unheard of 12 |
|---|---|
| Nodes paused, before | 2 |
| Nodes paused, twice | 0 |
| Network out, in a young call and in one of 34,000 packets | 0 |
| Only the uplink out, or only the downlink | 0 |

Two earlier runs with paused nodes had 12 unheard, and no process logged anything after the pause. They had outlived their shell, so the kernel presumably sent SIGHUP to the orphaned process group with its stopped members.
The downlink got no change, since a client that misses media asks for a new session itself. Browsers and video were not run.

| Rejected without a run | Why |
|---|---|
| Estimate the index from the elapsed time | The packet rate is unknown, and every unwrapper would need it |
| End the session during the outage | The owner cannot tell an outage from a partition in which a standby serves that client |

**Cost.** An outage of over 40 s ends with a DTLS handshake instead of an ICE restart. After a takeover, someone who can send from a member's address can force one new session, if the replica has no recent send time and one of its streams is idle.

**Tests.** `TestSessionFailsAfterAnOutageThatMakesItsSequenceNumbersAmbiguous` and `TestInheritedSessionFailsIfItsIndexIsTooOld`.
