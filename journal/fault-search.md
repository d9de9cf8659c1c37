> Commit a0b6490 has the code of the passages that it added to this entry ("Distance, CPU, gray failures and clocks", "A replay that wrapped TL0PICIDX", "A livelock of the modelled mesh").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/fault-search.md` shows the passages.

# Searching fault schedules

## Problem

The takeover rules came from a desk review. Scripted tests cover the faults that somebody thought of; the defects that matter are
in the overlaps.

## Design

A schedule is an ordinary scenario file, so a finding replays with `steadycall sim` and needs no tooling of its own. Media is kept
light by slow links and at most one camera a room, not by a special client: a schedule costs about 0.15 s of CPU. Gaps between
faults are drawn from 100 ms, 1 s and 5 s scales, so that most second faults land inside the first one's takeover or ICE restart.
Fault lengths cluster near the suspicion timeout for the same reason.

The five promises alone miss a cluster that is wrong but still carries media, so the search also checks the servers' final state.
That check found the zombie owner below.

Minimization drops faults and rooms one at a time while the kind of failure stays. It usually leaves one to three faults.

## Findings

| Finding | Where | Fix |
|---|---|---|
| Negative ring index for a repaired audio frame from before the slot's binding | forwarder | Check the sequence first |
| Watchdog timer fired on an ended session | Go client | Stop the timer |
| A rejoin instruction that was later cancelled did not stop the clock | checker | It stops the clock until the cancellation |
| Speech of a member who was never admitted ran the listeners' clock | checker | A sender counts from its first session |
| A session with under 20 packets a second waited 6 s for a dead owner | clients | One timeout, and a ping to the gateway |
| An owner that hears nothing still sends RTCP, which satisfied the watchdog | clients | Only media and transport feedback count |
| A takeover that never committed left a client with a session ID above the surviving owner's; it ignored every offer for ever | control | Allocate above the client's ID |
| A drain gave up within a second when its peers were briefly silent | control | Wait for them |
| After 0.5 s without feedback the estimate sat at its floor for 5 s: a probe on an idle link was never evaluated | estimator | Evaluate a train when its feedback arrives |
| A claim that committed late hid the first owner from the second claimant, and the first kept an empty copy of the room | control | It rewrites the header while no client is attached |
| A client that had moved to an uncommitted epoch dropped the surviving owner's offers, while that owner's ICE checks fed its watchdog | clients, gateway | A heartbeat vouches for an epoch |
| An owner that was cut off from its standby acknowledged a new uplink SSRC; the sender stopped naming it, and the next owner never identified it | forwarder | An inherited session that gets unidentified media is told to rejoin |

The failure rate fell from 20% of the first 100 schedules to 10% after the two panics, 4% after the checker and idle-session fixes,
and 1.6% after the rest.

## What remained at first

Two runs of 10,000 schedules, on different seeds, failed 128 and 153. Each found one new way to lose media for good, which the 6,000
earlier schedules had not, so a third run should be expected to find another. The rest are late recoveries under several faults.
They are not fixed. A checker option that excused a rejoining speaker was rejected, because those listeners do hear nothing; the
search counts that class apart instead.

The second run was worse outside that class: 106 against 64. Between the two, a new owner began to continue sessions by ICE restart
where it had told them to rejoin, and such a speaker no longer falls in the class. That this explains the rise is a guess.

Outside the search, a scenario with a tight `node_egress` showed that a worker got almost none of the cap after a takeover, since shares
followed the previous demand: video returned after 7.5 s, and after 1.0 s with the fix. A run of `full-peak.yaml` without video
showed that calls without tiles never probed, which cost the worst members 8% of their audio.

## From 150 to 7

| State | Failures | Seeds from |
|---|---|---|
| 94b16c8 | 73 of 5,000 | 1,000,000 |
| [A second standby](second-standby.md) | 25 of 3,000, against 43 | 1,000,000 |
| The client's [recovery deadlines](watchdog.md) | 18 of 5,000 | 1,000,000 |
| Stall and partition rules; the watchdog's later steps | 5 of 5,000, and 10 of 9,000 | 1,000,000 and 2,000,000 |
| The first four rows below | 5 of 8,000 | 2,000,000 |
| dd077ae | 10 of 10,000 | 6,000,000 |
| b11d7b4 | 7 of 10,000 | 8,000,000 |

Most of the fall is the deadlines, which turn a late recovery into a rejoin instruction. Real recovery improved less. Over all schedules, the share of audio gaps over 1 s went from 18% to 14%, and that of
affected receivers who rejoin from 25% to 21%; many schedules leave no node or no gateway. After a single fault, 3 of 928 rejoined, and the longest audio gap was 528 ms.

| Finding | Fix |
|---|---|
| An owner that received nothing told its clients that nobody spoke, and its standby that everybody was offline | It reports neither while it may be at fault itself |
| A rejoin request that reached nobody was replayed after the takeover, and replaced a session that was about to move | A takeover withdraws the request |
| A newcomer stayed for 3 s on a dead gateway, and so never got a standby | It checks the gateway after the handshake and after a takeover |
| A heartbeat ended the wait for audio while the owner itself still waited for the speaker | Not while the list is incomplete |
| A paused standby woke and accepted a handover that had been revoked | A handover needs a fresh heartbeat reply |
| A gateway that restarted during a store outage knew no node | The nodes contact it |
| A standby took a healthy room just after its own partition had healed | It waits out TCP's backoff |
| A listener's rejoin, which could not help, silenced it just when it began to speak | The request waits up to 2 s while the owner waits for another member |
| A quiet node's momentary silence made an idle client rejoin with no fault (the seventh of the last run; fixed after it) | The report counts only for a client that receives no packet |
| A gateway that had just woken reported a dead owner as alive | It needs a fresh reply |
| Outside the search: members whose leave waited for the store were expected by everybody, and up to 33 receivers rejoined in `faults.yaml` | Such a member is marked as leaving |

A finding depends on its exact timing, and any change of the random streams makes most of them pass. Eight of ten did after an unrelated change of the DTLS roles.
So the saved scenarios are weak regression tests, and the rules also have scripted ones.

These searches found no permanent loss of media. The remainder did not fall further with each fix: new seeds gave 5 to 10 again, each by a different small
margin. The largest group needs a member whose own link is out during the takeover. Waiting for such members would make their rooms rejoin after every failure, so they are left.

A variant of the generator with `isolate-clients`, `isolate-clients-outbound`, `partition` and `wipe` failed 30 of 2,500: 24 by wiping every store disk together with a room's nodes, one by an error of the checker,
and five by late recovery, of which one was a defect of the silence detector. It is not part of `search`.

The drain that lost 160 ms of audio was not rerun. In 120 drains with churn, five lost 100 ms or more between good links, and each of those was a newcomer who spoke before its first handshake had ended.

The first 20-minute run on real processes was over capacity by mistake: 640 members on three nodes that shared two cores. It had no unplanned takeover, but 272 planned moves: each refused join sent its room to
whichever node's measured capacity was high at that moment. A room now moves only to a node with 30% free (dd077ae). The second run, with 450 members, had none; the two changes are confounded, and a scripted test covers the rule.

## From 5 in 10,000 to 1 or 2

A run of 30,000 at d7828ec (seeds from 9,000,000) failed 15. Three of those were not late recoveries, and no earlier run had shown them, so 10,000 is too few for this generator.

| Finding | Fix |
|---|---|
| **A crash of the node**, twice: a move timed out before the takeover's claim had committed, and ran a deferred leave on a nil writer | Deferred writes wait for the writer again |
| **An uplink lost for good**: the second of two quick successors numbered its ICE generations below the first's, so the client ignored every offer and drifted to a dead pair | The jump in the numbering is replicated, and accumulates |
| A tile stayed frozen for 3 s after its receiver's outage (3 findings). The node resent seconds of base-layer frames, and the receiver asked for a keyframe only at its timeout | A request for a base-layer packet older than 1.5 s restarts the tile |
| A rejoin request that was delayed by the fault ended a session that worked again, and the gateway failed before it delivered the offer (2) | The worker keeps the old session until the answer |
| A member whose link returned waited up to 1 s for the next nomination (2) | Its check triggers one. The list of speakers is incomplete again meanwhile |
| A throttled owner kept its rooms because its only standby had been taken over alive in the last two minutes | It sheds to such a standby too |
| The client dated the failure late, or had no sign of it | See [the watchdog](watchdog.md#failures-without-a-takeover) |

Wrong turns:

- The first fix for the frozen tile waited for an unrepairable packet. The cached chain could repair them all, so it never fired; and it stopped a tile inside the send loop, which panicked in 3 of 1,500 runs.
- Findings stop reproducing after any change of the random streams, so they were debugged on a frozen copy of the commit that found them. A finding that merely passes later proves nothing.

## From 1 or 2 in 10,000 to a few in 100,000

| State | Failures | Seeds from |
|---|---|---|
| 214b827 | 4 of 20,000 | 9,600,000 |
| [Silence needs evidence](watchdog.md#silence-needs-evidence), first version | 6 of 40,000 | 10,000,000 |
| Those fixed | 2 of 50,000 | 10,100,000 |
| 81ff3b8 | 2 of 60,000 | 10,200,000 |
| 1ec92b3 | 7 of 100,000 | 11,000,000 |
| 1ecb5aa | 2 of 60,000 | 12,000,000 |
| c656123 | 0 of 50,000 | 13,000,000 |
| 9b6ccf8 | 2 of 40,000 | 14,000,000 |

The runs from seeds 10,100,000 to 11,000,000 had the Go SDK's rejoin loop, which may have hidden some failures. Of the seven at 1ec92b3:

- **A node requested no keyframe for 10 s.** It had measured a round trip of 5 s across its own pause, and waited two of them for a keyframe that had begun.
- One was the checker's. Away from a fault it dated frames by the delay of the last one that it had kept, which was from a backlog of 2 s. That could as well have hidden a delay.
- One is not a defect: a refused member was admitted 0.6 s before the end, and had no standby yet (seed 11064724). The check was left as it is.
- Three were gaps in the watchdog, and are fixed. Seed 11088224 is not: a speaker began 340 ms before a second failure, and the silence timeout came 24 ms late.

Of the next two, one was a heartbeat from before the failure that TCP delivered 700 ms late; it is fixed. In seed 12017732 two overlapping throttles released old audio, and the notice came 118 ms late; it is not.
The zero at c656123 was chance: the next run, with the same watchdog, failed seeds 14019562 and 14026638, by 101 and 168 ms after a throttle. They were not examined.

Generators that are not kept covered what the search does not:

| Scenarios | Failures | Still failing |
|---|---|---|
| The harsher links of [the watchdog's entry](watchdog.md#failures-without-a-takeover), rewritten | 4 of 9,000 | 2. A screen's keyframe waited 1.4 s in its sender's pacer. A speaker's uplink had 550 ms of queue, and a drain's gap counts from the signal. |
| Extreme links: 600 ms, 2 s of queue, 350 kbps, 15% loss, 80 ms of jitter, outages | 4 of 1,800 | 1. Speech began 4 s after the fault, behind over 1 s of uplink queue. Another, in which no news of the fault could pass the downlink's queue in time, passes only by chance. |
| Egress caps of 8 to 40 Mbps | 14 of 160, then 0 of 300 new ones | 0 |

## Distance, CPU, gray failures and clocks

Schedules now also draw a round trip of up to 250 ms between zones, small machines of 0.2 to 1.4 cores, packet loss, rate limits, clock steps, partitions, and
nodes that are cut off from their clients. Every process and client has its own clock. Old seeds therefore name other schedules; the saved findings are files and still replay.

| Finding in the first 9,000 | Cause |
|---|---|
| A rejoin came 3.4 s after a node began to lose 60% of its packets | The node paused the only tile, and its video watermark kept rising until the term ended. |
| A tile went back by 67 ms after a rejoin | The new session was sent a cached chain that began before the old session's last picture. |
| A rejoin took 5.1 s while a node seemed healthy | The simulator was wrong. That node was still draining after its fault's `recover_after`. The record now ends a drain at the restart. |

The next 20,000 schedules had 14 failures, and 30,000 on a later commit had 20. Most rejoins that restored video late had one cause: after heavy loss the estimate stayed at its floor for up to 10 s, with no video.
One was the simulator's: it retried a store watch with TCP's backoff of up to 10 s, although the real client opens a new one as soon as a member answers.

After the first fixes, 7 of 20,000 new schedules failed: three listeners were told late or never, one tile went back by a frame, one subscription was lost with both gateways, and one client never answered an offer.
The seventh was the checker's. It took another room's new session as proof that the store worked, while a restarted member was still waiting for the last one.

## A replay that wrapped TL0PICIDX

Three runs under a rate limit passed a single frame of a replayed fallback chain to a decoder that lacked its reference. In one they were frames 272 and 286 of the stream, which are 16 and 30 modulo 256.
The chain was bounded only by its 96 kB, which is over 400 fallback frames. A receiver that gets the start of such a burst and then loses over 128 frames unwraps VP8's 8-bit TL0PICIDX backwards.
Given frames 0 to 19 and then 272, the Go receiver, which follows libwebrtc's rules, delivers 272. The checker was right.

We first limited a camera's chain to 120 frames. On 15% of `peak.yaml`, two of three seeds gave identical reports, and the third a mean stall of 0.53% against 0.54%.
A scenario with long loss bursts did not reproduce the failure, so the fix was not shown on a failing run. A screen's chain could not have that limit, since an idle screen may answer no keyframe request.

A sliding window has replaced the limit, for cameras and screens. A replay of over 100 frames sends at most 100 base frames from its oldest unacknowledged one. Counting from the newest acknowledged frame
would not do, because the retransmission of an old frame also moves the receiver's unwrapper. `TestLongScreenReplaySurvivesBurstLoss` replays 900 frames. Before, a loss of 130 or 256 packets delivered a frame
without its reference. Now the first is repaired without a keyframe. The second takes the estimate to its floor, which pauses the tile, and an interrupted replay of a screen is not repeated: that tile needs a keyframe.

## A livelock of the modelled mesh

Two schedules ended a standby short: after a pause, two slow nodes redialled each other for ever. The model finished the handshake of a connection that its dialler had already closed, and that
connection's end then cancelled the acceptor's own new dial. A real TLS handshake fails there. With that modelled, 0 of 300 variants of those schedules failed, not 7. The real mesh also ends both connections
to a peer when one ends, so a control loop that lags by more than the 50 ms between dials might repeat this. That was not tested.

On b0e2cd7, 7 of about 17,500 schedules from seed 300001 failed, those two among them. On 638350f, `steadycall search --first-seed 400001 --count 10000` had no failure.
That does not show that the other five are fixed: every change to the code changes what a seed does.
