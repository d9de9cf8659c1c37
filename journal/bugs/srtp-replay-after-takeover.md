# A new owner accepted replayed SRTP packets

**Found by** an independent tester (a model): 100 packets of speech, sent again to the new owner 7 s later, were all heard again.

**Cause.** The replicated index only estimated the rollover counter. The replay window started empty, and SRTCP indexes were not replicated.

**Fix.** A restored stream counts every index up to the replicated one as received, for SRTP and SRTCP. A replica can be 5 s old, so
the first accepted packet also marks all before it. An idle stream has no such packet, so its last index is replicated once it has been idle for one poll.

**What remains.** A copy of a packet from the last seconds before a takeover is accepted if it arrives before the client's next
packet. Closing that needs the standby's acknowledgement of every packet before it is forwarded, which would add a round trip between zones to all media.

Nothing else can decide it, because the first copy of a packet and a replay are the same bytes. Refusing media until the client acknowledges the nomination only moves
the window, since a replay can follow that acknowledgement. Skipping a range of indexes would refuse the client's live packets for as long as the range lasts.

**Cost.** One more replica when a stream goes idle. Packets that are reordered across the very first one after a takeover are dropped.

**Second fix.** The sender's clock does decide most of it. The replica has the absolute send time of the latest packet and its arrival time, which each standby converts to its own clock.
For 1 s, a new owner refuses every RTP packet that would have arrived before the takeover. The check precedes decryption, which would start the replay window at the refused packet.
The clock offset of the sender reports was rejected on paper: it stays too high for minutes after a client's clock has stalled, and would refuse live media.

That leaves packets in flight at the takeover, RTCP, a stream that sends nothing in that second, and a replica from commit 7f5a4ee. A client whose clock stood still just before a takeover can lose 1 s of media.

**Tests.** `TestRestoredCipherRefusesReplays`, `TestNewOwnerRefusesReplayOfIdleStream`, `TestEachStandbyConvertsAReplicasArrivalTimeToItsOwnClock` and `TestNewOwnerRefusesReplayFromJustBeforeTakeover`,
whose client now sends the absolute send time, as the SDKs do.

**Firefox's audio.** A developer (a model) logged the extension in a node. All 947 packets of Chromium's microphone, camera and screen had it, and all 873 of Firefox 153's video, but none of its 393 audio packets.
So the second fix does not cover those. Using RTP timestamps instead was first rejected on paper: they count sent samples and can fall behind in a mute, so the new owner could refuse live speech.

**Third fix.** That objection holds only for an outdated anchor. The replica has the timestamp and arrival of each running audio stream without the extension. The owner sends a new one when the two drift apart by 60 ms,
and drops the anchor after 1 s without a packet, when the replicated index covers the stream. The JavaScript SDK also keeps Firefox's timestamps running through a mute.
A steady stream causes no further replica. A stream whose timestamps stop in the last second before a takeover can lose as much speech as they have fallen behind, up to 1 s.
Tests: `TestNewOwnerRefusesReplayWithoutSendTimeFromJustBeforeTakeover` and `TestNewOwnerAcceptsLiveAudioWithoutSendTimeAfterItsTimestampsHaveStopped`.

With the send time, `TestNewOwnerRefusesReplayOfIdleStream` also passed when the replica had no packet indexes. `TestNewOwnerRefusesReplayOfIdleStreamWithoutSendTime` fails then.

**Fourth fix: packets in flight.** A running old owner accepts packets until the client follows the nomination. Refusing media until its acknowledgement was rejected above, because a replay can follow that.
Together with the send times it works: the range now ends at the acknowledgement, and nothing is accepted before it, for up to 1 s. `TestNewOwnerRefusesReplayOfPacketThatWasInFlightAtTakeover` passes.

A lost or slow acknowledgement now costs live packets. The gaps in ms, as p50 / p99, of `sim scenarios/repeated-failover.yaml --scale 0.5 --duration 45s`, with about 285 each, measured before the limit of 1 s was added:

| Seed | Audio before | Audio after | Video before | Video after | Rejoins |
|---|---|---|---|---|---|
| 9101 | 328 / 478 | 332 / 546 | 414 / 847 | 417 / 876 | 3, 5 |
| 9102 | 316 / 616 | 315 / 433 | 383 / 722 | 381 / 808 | 1, 1 |
| 9103 | 297 / 503 | 297 / 481 | 393 / 713 | 392 / 692 | 2, 2 |

No run had a violation. With `region-loss.yaml --scale 0.1`, the same seeds had equal audio gaps, and one video median rose by 27 ms.

Those runs had silent failures, and missed a cost. After a kill, with half of 420 members on weak links, the video gap at p99 rises from 551, 557 and 476 ms to 692, 703 and 793 ms with this commit alone (`sim`, seeds 1 to 3). Audio is unchanged.
That probably explains why two of three runs of the peak have 0.9 and 1.2 s, against 0.6 s.

**Fifth fix: no wait after an exit.** On a weak uplink the acknowledgement is lost or queued, so the range ends up to 100 ms too late. It then covers the first keyframe, which the SDKs send unasked at the switch.
A process that has exited accepts nothing after the takeover, so the third fix's range is complete for it. The wait now applies only to an owner that may still run.

The video gap in ms after a kill, for 2,467 members of which half are on weak links (`sim`, 16 seeds):

| Option | p50 | p90 | p97 | p99 |
|---|---|---|---|---|
| The fourth fix | 296 | 507 | 703 | 801 |
| Request keyframes only once connected, which was the first guess | 293 | 503 | 703 | 858 |
| The same, at the very instant of the connection | 291 | 494 | 672 | 864 |
| That only for links with loss or a queue | 292 | 480 | 667 | 860 |
| **No wait after an exit** | 281 | 468 | 554 | 667 |

A later request costs the round trip that the refusal did. After a hang or a drain, that cost remains. An owner whose connection a firewall resets counts as exited, so its packets in flight can be replayed.
Test: `TestNewOwnerAfterAnExitRefusesOnlyPacketsFromBeforeTheTakeover`.

**What is left** needs an attacker who also drops the client's packets: a stream that delivers nothing for a second after the takeover, or an acknowledgement that is withheld for that long. RTCP can still be replayed until the client's first report.
