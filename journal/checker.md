> Commit a0b6490 has the code of the passages that it added to this entry ("A review of promise 3", "STUN after a takeover", "Back to the stricter readings", "Two faults across a pause", "A joiner that has no keys yet").
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/checker.md` shows the passages.

# How the checker records and judges

## Problem

The checker must judge 200 million packets in a two-minute simulation, hold 72,000 participants in one process, run on many event
loops that share nothing, and merge records from other machines. It must also be hard to satisfy by accident.

## What is recorded

| Option | Size for 8 tiles and 300 s | Outcome |
|---|---|---|
| Log each frame, judge at the end | 72,000 frames of 16 bytes, over 1 MB a participant by arithmetic | Rejected: about 70 GB at full size. |
| Compute each metric while recording | A few counters | Rejected: a receiver does not know when a sender was admitted or left, nor which node a fault hit, and the stall causes need the other receivers' view. |
| Record run lengths and bins, judge at the end | 80 kB as gob, measured on peak.yaml, timeline included | Chosen. |

Playing time, pauses, speech and received audio are sets of time intervals. Stall and audio loss are then set algebra, exact to
the frame. Only payload bytes are binned (500 ms), and prorated at the edges of measured time. Promises 2 and 4 need every packet,
so they are judged while recording.

The first plan was for the driver to tell each recorder about a fault. That fails across machines, and a late notice would shorten
the measured gap. Recorders now keep every frame near a scheduled fault, and every frame after a gap, which also covers faults that
are injected from outside.

## Promise 1: Porcupine with a fixed order

A plain set model makes the search exponential: 300 joins that wait out a store outage all overlap. Versions already claim a total
order, so the model accepts operations only in that order, and Porcupine tests it against real time. That is stricter than
linearizability. A test with 300 concurrent joins runs in milliseconds, both when it passes and when it fails.

## Promise 4: the node's clock

Windows on the tap's clock would blame the node when the load generator is late and then reads a burst. Windows therefore follow the
send times in the packets. RTCP and STUN have none, so they wait for the next stamped packet and are placed no later than it. Placing
them at once would let one late RTCP packet push the window ahead and bunch the following packets. A resent audio packet is a stored
ciphertext with a stale estimate, which must not be taken as a new one.

## Readings of the definitions

**Gaps in capture time or decode time.** Two frames 33 ms apart can both be on time and still arrive 330 ms apart. The definition
of "on time" describes a playout buffer, behind which the viewer sees no freeze, so gaps are in capture time. The other reading is
reported as `mean_by_arrival`. Pause messages are on the receiver's clock; capture times are shifted by the tile's least delay to
line up with them. Shifting by the full 400 ms would hide the wait before a pause message and add as much after it.

**A sender's first two seconds.** A tile appears with the roster entry, a few round trips before its sender can send. At first a
sender got the same 2 s as a receiver, because an estimate said that counting them would give 0.25% stall on the perfect links of
node-cost.yaml, whose criterion is 0.1%. Measured in `sim` on 15 of its rooms, it was 0.08%. So the stricter reading is attainable,
and it is now the metric. The other is reported as `mean_without_sender_start`. Promise 3 keeps the 2 s: a newcomer has no standby
yet, and its rejoin is not a failure of the receivers that moved in time.

**Wrong at first: speech before admission.** Speech counted from the join request. In faults.yaml a joiner who waited for the store
was charged to its healthy roommates as audio loss, and the fault search reported it as a broken promise 3. Speech now counts from the
acknowledgement, and for promise 3 from the first media session. The joiner's own loss still counts, under the cause `late join`.

**Wrong at first: cancelled rejoins.** They were ignored, so a pause of the whole cluster for 2.7 s broke promise 3, although each
watchdog had fired within a second. Letting them end the check would excuse video that never returns. They now restart the clock.
At first only the earliest did, so a client that was told again 0.8 s after a cancellation counted as never told; now each one does.

**Too lenient at first: late moves.** A node that is cut off from its peers keeps forwarding, so the first frame after the fault came
within about 100 ms, and the real interruption went unjudged. The promise is now checked again from the old node's last packet.

**Not excused: a rejoining sender.** With its node and its gateway both dead, a sender may need over a second to rejoin, while its
listeners are already on the new owner. The fault search asked for that time to be excused. The promise stops the clock only for
links, and the listeners do hear nothing, so it stays a violation. The checker counts this class separately, so that a search can
tell it from new defects.

**Wrong at first: long rejoins.** A rejoin counted only for 5 s, and only until the next path, even when that path was a takeover of the
session being replaced. A client that was told to rejoin during a long outage of the cluster, and was still waiting for its offer, then failed the promise at
each further fault on its old node. That was at least 5 of 24 findings in two searches. A rejoin now counts until a new session has media. This is more lenient, and
one that never completes is still caught, by promise 5 and by the search's convergence check. Repeating the SDK's event would have had the same effect, and would have hidden the change.
The independent check found that untrue while the old session still gets packets, so promise 5 now also fails a call that ends with a rejoin pending for over 15 s.

**Wrong at first: owed tiles that are new.** Only the tiles shown at the fault could be the owed ones. A receiver on 300 kbps, which is owed one tile and played the
speaker who had just joined, therefore failed the promise. A later tile now counts toward the owed number once it has a picture. This too is more lenient, and is what the definition of the gap says.

## Does it catch real defects?

Unit tests break each promise in each way, and a property test compares stall with a direct evaluation of its definition.
In addition, defects were planted in the production code, one at a time, and smoke.yaml
was run in `sim` with a pause as its fault (36 participants, 30 s).

| Planted defect | Result |
|---|---|
| None | No violation; busiest window at 106.4% |
| Upper temporal layers forwarded without their references | 377 decodability |
| Layer-sync bit set on every upper frame | 28,982 decodability |
| TL0PICIDX not advanced at keyframes | 5,634 decodability |
| 44 header bytes a packet left out of the budget | 7 bitrate; busiest window at 116.6% |
| The sixth join left out of its store transaction | 6 roster, 2 dropped calls |
| The sixth join evicts the first member | 6 dropped calls |
| The standby never suspects the owner | No violation, correctly: all 12 clients were told to rejoin in time. The report shows 12 rejoins and an audio gap of 4.3 s. |
| Commit callbacks run before the commit | No join completed; the run is reported as invalid. |

## Cost

Checking and reporting take 1.3 ms of one core for each participant of peak.yaml.

The first version took about a quarter of the simulator's CPU on a fifth of peak.yaml: the tap 14%, decoded frames 6%, the
rest 5%. Three map lookups on the packet path were then replaced with an index by SSRC offset and cached pointers. The gain of
that change was not measured by itself.

## Loss of a session's first packets

A run on 260 machines reported one undecodable stream: "sequence 4 does not continue the frame of its predecessor", at the
start of a session, on a generator that had lost 1,311 packets before its links. The tap saw gaps in the transport-wide sequence only
after its first packet, so it blamed the node when the first three were lost. A session's numbering starts at 1, and the tap now
expects that. Two new test cases cover it: lost first packets, and a first frame that really is no keyframe. The record does not hold
that client's first sequence number, so the cause is inferred.

The same happened to a new owner, whose first sequence number the tap cannot know: a fault blocked its output during its first keyframe. Excusing every stream that starts
late would hide a real defect, so the drivers now pass the tap each packet that a fault drops, and only those SSRCs may start without a keyframe.

That could not work on a real network. On nine machines, with one node capped at 25 Mbps, the tap reported "the packet does not continue the frame of its predecessor" at sequence 2
of a new epoch. A slot's numbering starts at 1, so that was the first packet to arrive, and no driver had seen the one before it. A unit test that drops a new owner's first
packet gives the same message. The checker was wrong. It now takes a new owner's stream that starts above 1 for a loss before the link, and the drivers report no drops.
That is more lenient in `load`. `sim` stays strict unless the scenario has a fault that blocks a node's output.

## A review of promise 3

The stricter checker had ten excuses or blind spots that the definition does not name. Each was removed by itself, and the same 6,000 schedules were checked again.

| Removed | Further schedules that failed | Decision |
|---|---|---|
| A rejoin that was answered before a fault stopped that fault's clock until the SDK reported its end | 0 | Removed |
| A second fault cut the first one's clock in the middle of any but the first run of speech | 0 | Removed |
| A clock step counted as a failed process | 0 | Removed |
| After an outage, nodes and gateways got up to 5 s to start | 0 | Now 1 s, for real processes |
| Any further fault restarted a rejoin's 5 s | 0 | Now only a fault of a node or gateway. The records do not say which of them a rejoin was using. |
| So did a slow link of the receiver | 0 | Kept, since no node is reachable during an outage |
| Video that the node paused for overload did not run those 5 s | 0 | Kept, since that node is not healthy. It is the node's own claim. |
| A store without a quorum counted as an outage | 5 | Kept. A room that has lost its owner and both standbys waits for the store. This is a real limit. |
| Nothing got any time to start after an outage, the store included | 15 | Kept for the store, whose members catch up and elect a leader |
| The promise was checked from the fault and from the node's last packet, but not from later interruptions while the fault lasted | 2 for audio, 19 for video | Kept, as the definition says. All were under packet loss or a rate limit, where a tile froze for up to 6 s or more. |

Then 79 mutations of the operators and constants in the checker's four files were run against its unit tests, and 17 survived. After seven new tests, five do. Four of those change only the wording of a message, and one adds a second check.

## STUN after a takeover

Two of 50,000 schedules broke promise 4 by 110.1%. In both, a lossy owner had used its whole allowance at the lowest estimate and was then replaced. In the one that was traced, it became a standby of the same room,
and 350 ms later sent 1.1 kB of ICE checks from the same address, which the tap charged to the closed epoch. No standby has an estimate, and the checks of the other standbys were never counted.
STUN now counts for a replaced owner only while that still sends SRTP or SRTCP. This is more lenient. The alternative, a reserve in every limiter, would be taken from audio on the slowest links.

## Back to the stricter readings

Several readings above were more lenient than the definitions. Each was restored, or is kept for the reason given.

| Reading | Now |
|---|---|
| A store without a quorum stopped a rejoin's 5 s | Only while no unharmed node holds the room. `sim` reports the exact outages, without the allowance of 5 s for a start; `load`, and a run that loses the store's data, still estimate them. This found two defects, in which a healthy standby never took over. |
| Any pause for overload stopped them | Only while every node has failed or pauses tiles. |
| A replaced owner's late STUN did not count for promise 4 | It counts. |
| A new owner's stream that started above sequence 1 was taken for loss | Removed. Each owner's first transport sequence number is 1 more than a multiple of 1,024, so the tap sees the loss itself. |
| Two tests allowed one ICE restart at any time | They allow it only during the outage of the link. A client cannot tell that outage from a failure within 1 s, and the promise permits a rejoin. |

The limit runs "once a healthy node and gateway are reachable", and three cases stay outside it for that reason:

- Every node, or every gateway, has a fault. A process then gets up to 1 s to start.
- A draining node is not healthy. It is not ready, and it is the failed node from which the promise counts.
- A node that holds no replica and cannot read the store does not know the room's members. It could trust resume tokens, but would then readmit removed members, which is a wrong answer.
  After a restart it is not even registered, so no gateway can reach it.

One reading became more lenient. The gaps of two faults are not added across a pause in speech, and a change of the receiver's address now counts as such a fault (seed 8051865).

For the STUN bytes we first raised the limiter's reserve from 400 to 1,000 bytes. On downlinks of 120 kbps that raised audio loss from 8.4-8.8% to 8.9-9.5% in three seeds, so it was not kept.
Nothing limits a standby's checks, so the overrun of 0.1% remains possible. It has not recurred in the searches since.

Three errors of the simulator came to light. Its store client tried one member after another, whereas the real one probes all at once. A node did not restart after a drain while its clock was stepped.
And the final state was read after the clients had closed, by when an owner could have ended their sessions.

## Two faults across a pause

If speech began again just before a second fault, the checker added that whole gap to the first fault's, against the definition. The first fault's clock now ends at the second fault,
and the spell of speech that spans the second has its own limit of 1 s from its start. **This is more lenient**; it decided seeds 30020205, 30089895 and 50396833.

## A joiner that has no keys yet

With False Start a node sends media before its client has keys. If the last flight was lost and the node then failed without a takeover, that joiner counted as affected, and its connect timeout of 5 s missed
promise 3 (seeds 50016132, 50525342 and 50851129). A participant's first path now starts when it has keys, so that about the same clients are judged as before False Start. **This is more lenient.**
The earlier packets are still checked for promises 2 and 4.
