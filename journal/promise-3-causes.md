# The common causes of late rejoins

## Problem and method

At ed375955, 12 of 47,001 plain schedules missed promise 3, against 6 in the release. Most reports named a sender who was rejoining, which turned out to be a symptom of several unrelated causes.
Each seed was traced with the node's watermarks. A fix was judged on 16 to 60 variants of its seed, with each fault moved by up to 30 ms, since any change shifts the timing.
Further findings came from about 200,000 seeds from 92000000, of which only those with three faults of nodes ran, and only until 7 s after the last.

## Causes

| Cause | Seeds | Fix | Variants that failed, before and after |
|---|---|---|---|
| Every holder is lost, and the store cannot be used | 83000182, 83010866, 83011665, 83012574, 33002072 | None; see below | |
| A tile's pause was dated by its `slots` message, up to 0.8 s after the fault. The message that ended it was lost with a gateway. | 33006390, 83012151 | Both SDKs use the last picture before the pause | 9 of 32, 0 of 60 |
| A rejoin's new session was dated by its handshake, although the client learns nothing after the offer | 83002550, 33005552 | It is dated by its offer. That replaced a special case. | 8 of 32, 0 of 60 |
| One fault cost the end of an utterance, and a second the start of the next | 83000075, 81009090, 92036608 | `Watermarks.LostSpeech` | 79 of 180, 0 of 72 |
| A new owner lost its input before it had forwarded a speaker, and then took that speech for silence | 92155296 | A microphone whose last packet was speech proves no silence. That held only for other workers. | 8 of 30, 2 with the row above alone, and 0 of 40 |
| The simulated store watch retried up to 10 s after a partition | 81005059 | The model; see below | 0 of 24 after |

**The store.** Without a copy, nothing but the store says who has been removed, so no node may open the room. Resume tokens and the clients' rosters can be older than a confirmed removal.
The store waits for every member after its majority has stopped, since a disk may have been rolled back, and since [store-restarts.md](store-restarts.md) a restart of the whole cluster also waits for every node.
The checker stops the rejoin's 5 s only while two processes have faults, and was left as it is. So these schedules stay misses, and the goal of none cannot be met without risking a wrong answer.

**The watch. This makes the simulator more lenient.** The real client was cut off by a packet filter in its own network namespace, for 13 durations from 1.7 to 14 s. It had its snapshot 0.15 to 2.21 s after the repair, because gRPC
ends a connection after 5 s without an acknowledgement, and a dial after 3 s. The model now waits at most 2.4 s. A node that has not read its own record also reports the store as unreachable, since two such nodes could take turns as the gateway's choice.

**Lost speech** is a bound, not a proof. It covers about 500 ms of speech lost to the first fault, and a second fault within 5 s. It costs needless rejoins, so those receivers get a beacon at every tick.

## Rejoins and gaps after one failure

Each run has one room from the mix of `peak.yaml` up to 18 members, three nodes, and one fault at 7 s. Seeds 5001 to 5400 give 2,233 affected receivers. The third row was tuned on these seeds.

| Build | Rejoined after a hang | Audio / video gap p99, ms | Rejoined after a crash | Audio / video gap p99, ms |
|---|---|---|---|---|
| Without lost speech | 12 | 516 / 857 | | |
| Lost speech also delays a watermark that rests on speech | 22 | 511 / 856 | 7 | 374 / 652 |
| Only one that rests on silence | 15 | 511 / 856 | | |

So the goal of 0.5% is met after a crash and missed after a hang, and the goals for video are missed. Nine of the 15 heard no speech, and in the four that were traced, the room's slowest microphone was first heard 0.4 s or more after the takeover.

On seeds 1 to 300, the 33 video gaps over 600 ms after a crash were all on weak links, and 22 on a downlink under 600 kbps. Mostly one tile's first frame, captured within 100 ms of the fault, arrived a round trip or more after the others.
That suggests a lost first keyframe. No change was tried.

## Rejoins without a fault

In `global-peak.yaml` with ten rooms for 30 s, 10 of 958 members on good links rejoined. Each followed a move to another region while a join was being committed or connected: that member lost its session, and the listeners waited for its media.
Such a move now waits for those joins, and none of the 958 rejoined. With a section in each region, none of 605 did on other seeds.

## What failed

| Attempt | Result |
|---|---|
| Hold the video watermark while any listed tile is paused | An overloaded node pauses tiles one after another, and four of twelve clients rejoined |
| Advance a new session's time from its offer as far as the node's proof | It missed a gateway's failure, which ends no proof |
| Let lost speech start at the term's start | It missed 92155296, whose second fault came 0.2 s after the takeover |
| Ask another node after a lookup's timeout | The nodes answered at once that they could not claim, so it changed nothing |
| Follow a step of the beacon's clock | It had [failed before](bugs/suspended-owner-prolongs-rejoin.md) |

## The final search

The seeds were fixed before the run: 100,000 plain schedules from 94000001, at commit c0c74fe5. Only the first 77,500 ran, for lack of time.

| Result | Schedules |
|---|---|
| Every holder is lost, and the store waits for an absent member | 13 |
| The whole cluster restarts, and the store's verification waits for an absent node. That wait is new since ed375955. | 11 |
| Any other miss of promise 3 | 0 |
| Promise 2: seed 94060198 shows a fallback slot's frame 33 ms older than the one before. Not traced; 2 of 40 variants fail at ed375955, and 8 now. | 1 |

The misses were classified by their logs: each room was claimed within 0.4 s of the absent node's return, or within 2.7 s of the store member's. So the total, 1 in 3,200, is **no better** than the 1 in 3,900 at ed375955.

An earlier start on this range, at b17c7dd6, found seed 94005397, which passes at c0c74fe5 only by its timing. A joiner's first handshake ended at an owner whose proofs had just lapsed, and counted as the rejoin that waives them.
Such a session is now dated by its offer too: 121 of 200 variants failed before, and none after. That fix followed the search's commit.

The extended seeds 82002662 and 82002728 wait for the store in the same way. In 82001797 a node with a media fault has no client to test, which is a known issue.

## A sender at the previous owner

In `--requests` seed 18, a partition left two members with the previous owner. The third moved to the new owner, missed them, and went back through the cut-off gateway. When the partition ended, the two moved at once,
and the third needed a new session. Their watermarks rose meanwhile, so they had a gap of up to 1.6 s and no rejoin. Commit 2e18ea1a only shifted the timing.

| The new owner | Fix | Gain |
|---|---|---|
| Took that sender for a closed browser | A connection that closes in a possible partition, after an unplanned takeover, proves nothing | 15 of 60 durations of the partition failed before, and none with this alone |
| Took its unanswered checks for an outage of its own link | The same condition | The 2 failures that remained in up to 1,100 variants of the speakers' turns |
| May confirm the watermarks with a term in which it had heard that sender | The term starts again for a receiver that moves over 900 ms late without a rejoin | None measured, alone or with the others |

The third row comes from reading the code. In this seed the new owner probably has no other input, which restarts its term anyway; a node with further clients would keep it.
