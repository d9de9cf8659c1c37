> Commit a0b6490 has the code of this entry. That code is not in the product.

# Promise 3 in rooms that span nodes

This continues [room-sections-review.md](room-sections-review.md). `steadycall search --spread` missed promise 3 in 11 of the 12,000 schedules from seed 41000000.
No checker, scenario or limit was eased for the work below. Other changes landed meanwhile, so only figures in one sentence or one row are from comparable builds.

## The eleven

| Seeds | Cause | Change |
|---|---|---|
| 41001128, 41004675, 41005947, 41008671, 41009738, 41010810, 41011633 | Nodes of 0.2 cores. In the four that were traced, clients rejoined or sections moved without any failure of a node. All seven passed with the change alone. | Shared and spaced writes |
| 41001796 | A standby that was cut off took the clients. Their old owner answered each rejoin with an ICE restart, which cannot lead back to a lower epoch. | New sessions at once |
| 41002431 | After a restart of everything, a section needed three reads of headers, with zones 250 ms apart. | The gateway names the room's owner, and a lookup skips an owner that has restarted |
| 41011673 | An owner was cut off from its peers while the store was down. Its clients reported silence only as the standby's grant expired. | A stalled rejoin counts as silence |
| 41010203 | Section 0 lost its owner and both grants while the store was down. | None; see the end |

## The relay's writes

Each section wrote to each other node at every pass, and a small machine pays 114 µs for a segment at each end. Heartbeats wait in the same queue.
A worker now collects the batches of all its rooms into one write for each node. The simulator charges that as it does the messages of one pass: one segment, and the coding of each message.
While batches have queued for over 50 ms during 100 ms, they leave only at ticks, for 10 s.

Four rooms of five on four such nodes, without a fault, went from 9.2% audio loss and 3 takeovers to 0.2% and none. Of 2,072 schedules with 0.2 cores and at least 12 members, 15 failed before and 3 after the first version.
The two parts were not measured apart. In 60 s of `spread-all-hands.yaml` the spacing changes nothing.

The first version reacted to 15 ms, and to a single stall. The queue of a full network interface then counted too, and the larger bursts overflowed it: quality fell from 0.92 to 0.81 in one of six seeds.

## Sections that are apart

| Mechanism | Why it is safe |
|---|---|
| A gateway tells a section's owner which owner of section 0 serves its member. An owner that is heard prevails over a later one in the store. | The two owners of one client always find each other. |
| An owner that gets a rejoin without media, after a standby fell silent, replaces the session of every such member. | It first writes the header, which an owner in the minority cannot. |
| An owner whose roster the store has just confirmed sends no client to another gateway. | It is the other side that is cut off. |
| After 2.4 s of an owner's silence, a client that still waits for its rejoin counts as having no media. | Half of the clients are still needed. |
| Section 0's owner adopts a section that has been silent for 1.5 s, if its clients report that and the store does not answer. | All keys are new, so an epoch that the store has not issued repeats no nonce. The claim follows when the store returns. |

At first one stalled client sufficed after 2 s. A zone in the minority then took eight rooms in `TestZoneFaultSplitsNoRoom`. One room's clients now suffice only after 3.1 s, when no grant is left and a report can only cause an adoption.

Keeping an expired grant while the store is down was not built. A removal is confirmed once such grants have expired, and a standby cannot tell a partition from an outage of the store.

## What further searches found

| Seeds | Cause |
|---|---|
| 51256039, 51252889 and about six more | A client changed its address during the handshake. The owner doubted the old pair only at its keepalive, so the handshake took 3 s, and any fault in that time got the blame. |
| 51103724, 51316664, 51361610, 51421414, 51806989 (promise 2) | After an outage of over 5 s, a client selected a standby for a moment and reset its decoders. The owner then resent a keyframe whose feedback had gone astray. It now waits for a new one. Two first versions missed outages that began before the owner had any feedback. |
| 51151619, 51170530 | In a burst, comfort noise redated the speech before it. |
| 51356818 | Speech that was dropped after a pause counted as sent. |
| 51368852 | A section's term ended with its input, while speech was still in a slow uplink. It now ends up to 200 ms earlier, so listeners in other sections may rejoin that much sooner. |
| 51372409 | Other sections did not learn that senders had left for a standby. |
| 51513434 | A section whose members were all in their handshakes counted as having no senders. |
| 51650993 | Both standbys took over in turn, and the second began 1,024 transport sequence numbers lower. The client reported every packet as lost for 6 s. A second standby now starts 6,144 later. |
| None | A batch whose packets were dropped as too late still extended its section's term. |

## Results

Unfiltered schedules of `search --spread`, each row with new seeds:

| Build | First seed | Failed schedules |
|---|---|---|
| Before | 41000000 | 11 of 12,000 |
| With adoption | 51650000 | 3 of 12,000 |
| Also with connecting senders and late batches | 51800000 | 5 of 24,000, one of them on promise 2 |
| With everything here | 51900000 | 4 of 24,000, all on promise 3 |

**The goal of none is missed.** Most other seeds in this entry are from searches that skipped schedules with under three faults or ten members, and many from runs that ended at most 9 s after the last fault's start.

## A removed member's last frames

The confirmation waited for the standbys, but not for a previous owner that was paused or cut off. That owner forwards for as long as senders have not left it, also in a room on one node.
A new owner now confirms a removal only once every sender has acknowledged its nomination, after at least 300 ms and at most 3 s. A control test shows the early confirmation; the run with real processes was not repeated.

## The browser test's gap of over 3 s

On two cores of a busy machine, `spread.test.js` had a video gap of 3.2 to 3.4 s in 4 of 25 runs. A log of the requests showed that the new owner asked for the camera and for its fallback stream in two messages,
which used up the sender's limit. Chromium applied the new offer after both keyframes, and then sent PLIs in vain until the window of 3.1 s had passed.
A tile that still reports no picture 1.8 s after a takeover now gets one further request. A first version also used the reserved request from 1 s on, and raised an audience of 300 to 48.1 keyframes a sender-minute, over its limit of 48.
The evidence for the fix is a test in the forwarder. The browser runs could not confirm it, since the machine's load was then two to four times its cores:
5 of the last 12 failed, by timeouts, an audio gap of 1.2 s and one unexamined error, and 11 of 13 just before, one with a video gap of 5.1 s although its audio was on time. Before the fix, 9 of 25 had failed.

## Standbys of small nodes

A standby was replaced only for a gain of 12 participants. With sections of seven, a busy node thus stayed the first standby beside an idle one, until its measured capacity happened to dip.
An idle node now replaces a standby that needs over a quarter of its resources.

## Two tiles that went back in capture time

Both failures of promise 2 reproduce only on earlier builds, but their causes remained in the node. Each seed passes on its own build with the changes applied, and each cause has a unit test.

| Seed | Cause | Change |
|---|---|---|
| 51301569 | A tile moved to a slot whose previous member had later timestamps, so its keyframe's timestamp was raised by about 70 ms. Such frames were hidden only in a tile with a fallback stream. That stream had just been removed, and the client still buffered its last frame. | They are also hidden for 1 s after the removal. |
| 51482033 | A sender reached the new owner over 3 s after the takeover, when the check for older frames had expired. Two old fallback keyframes arrived, probably as retransmissions, after the previous owner had forwarded a newer one. | The check lasts until at least 1 s after the sender's first RTP packet. |

A first version of the former also restarted the tile's fallback stream. That took `TestKeyframeRequestsFromEveryDirectionShareOneLimit` from 42.7 to 48.1 keyframes a sender-minute, over its limit of 48.

## Open

| Seeds | Cause |
|---|---|
| 41010203, 51154016, 51375857, 51556649, 51562348, 51622719; probably 51485252, 51615468, 51661322, 51814599, 51918012 | No standby takes section 0 while the store is down. Other sections know only their own members and the senders of video, so none can adopt it. The checker excuses this only for a receiver whose own section is lost. |
| 51205963, 51252735, 51458697, 51481101, 51485759, 51501746, 51557515, 51579017, 51916631 | Nodes have a rate limit. In the logs that were read, they keep their sections or take them from each other. |
| 51368388, 51370604 | A node that runs for 100 ms in every 400 and keeps its sections gets too few keyframes. |
| 51463128, 51811970 | An empty node that is cut off from the clients claims a section. |
| 51425522, 51452235, 51484742, 51564746, 51608513, 51657462, 51719716, 51749461, 51807741, 51815158, 51910407, 51921375 | The rejoin came late or never, under overlapping faults. Not traced. |
| 51319032, 51421368, 51737243 | The rejoin took over 5 s. Not traced. |

The simulated TCP also doubles its timeout at each fast retransmission, which real TCP does not. That seems to be why a connection stayed dead for 4 s after a rate limit had ended in seed 51302548. The model was left as it is.
