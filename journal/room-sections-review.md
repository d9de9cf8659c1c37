> Commit a0b6490 has the code of this entry. That code is not in the product.

# Reviewing rooms that span nodes

This continues [room-sections.md](room-sections.md). Most runs shared an 8-core virtual machine with other runs. The checker became stricter, and the
watermarks and the allocator changed, while this work went on. So only figures in one table row or one sentence are from comparable builds.

## A new owner waited for keyframes

After a takeover, most of a section rejoined at 2.6 s. Only the sender's partition could declare an outage, which bypasses the keyframe budget, and a large
audience always uses that budget up. A mirror with no decodable layer now declares one too. In `spread-all-hands.yaml`:

| Seed | Rejoins of the affected, before and after | Video gap at p99, before and after |
|---|---|---|
| 7620 | 35 of 87, 6 of 87 | 2,911 ms, 1,404 ms |
| 7621 | 13 of 101, 5 of 101 | 3,179 ms, 1,090 ms |
| 7622 | 13 of 98, 3 of 113 | 4,206 ms, 928 ms |

At first every new partition did so at once, and a burst of 300 joins had 55 keyframes a sender-minute. A wait of 1 s for partitions of newcomers gave 50, and 1.8 s gave 48.
Charging a camera's first keyframe at the interval of a large audience gave 41. Sending the cached chain to a new partition was not built: the cache holds frames, not
packets, and a sharp stream may not replay old frames.

## Whose failure a receiver must notice

| Rule | Result |
|---|---|
| Other sections count for 3 s after the receiver's own term starts | A section's failure hid a later fault of the receiver's node (seed 61107). |
| Sections with senders always count, and a rejoin waives none whose sender is missing | Sound, but weak receivers with a paused tile rejoined after each failure or move elsewhere: 10 in four runs of 44 members. |
| The same, until every sender's media reaches the partition again | Chosen. None rejoined in those runs. |

So the whole room is told to rejoin if the speaker's node fails and the voice is not back within 900 ms. A section without senders fails unnoticed.

The search also found these, and each has a test:

- When a mirror expired, its tile read as paused for the downlink, and the video watermark rose.
- A replaced owner took its clients for absent, and told the other sections to stop waiting for them.
- A new owner vouched for sections that it had never heard.
- A keyframe that had queued in the relay took a fallback stream back in time on a new owner, which broke promise 2.

After the loss of every node, a gateway looked up a section only after its room. The resume token now names the section, which saved 0.1 to 0.7 s between distant zones.
One more report against promise 2 was the simulator's fault: on a node with limited CPU it sent the newest batch first.

`steadycall search --spread` on successive builds, each with new seeds:

| First seed | Failed schedules |
|---|---|
| 61000, before this work | 4 of 1,500 |
| 110000 | 8 of 4,000 |
| 120000 | 7 of 5,000 |
| 130000 | 17 of 10,000 |
| 170000 | 6 of 8,000 |
| 180000 | 5 of 6,000 |
| 200000 and 201000, with the first fix below | 2 of 2,600; both also fail without it |
| 203000, with both | 1 of 8,000: seed 209176, on nodes of 0.2 cores, not traced |

## The eleven failures from seed 170000 on

**Two owners forwarded one keyframe** (184028, promise 2). A node that owns two sections of a room receives every batch. The sender's node still relayed to a section's
previous owner, while the new one got the same packets through its other section. The client showed the keyframe from the new owner after two later frames from the previous one.
A sender's state now names the epoch of each section's owner, and an owner with another epoch drops that sender's video. Audio is still forwarded.
The seed had already stopped failing through a change of timing, so the evidence is a test in the forwarder. Seed 200465 also lost its two violations of promise 2, which were not traced.
In five runs of 60 members on four nodes with one kill, the failover gaps did not change.

**No video for 10 s after two quick takeovers** (182822). Both new owners started from one replica, and so at transport sequence number 8,193. The second matched a report on
the first one's packets to its own, and learned a delay baseline that was 1 s too low. It withheld video for that apparent queue until the baseline expired. Any room can be affected.
The downlink now discards a baseline that implies a queue longer than the round trip. The sequence numbers still collide. A jump for each skipped epoch was not built,
because four jumps exceed half the sequence space.

The others are not fixed:

| Seeds | Cause |
|---|---|
| 175604, 177778 | The standby reached the clients but no witness, so it did not take over. Its grant expired after 3 s, and the section then waited for a store without a quorum. |
| 177556 | The owner crashed before the client had answered the offer with the standby's candidates. The standby's checks got no response, its grant expired, and the store had no quorum. |
| 177423, 181690; later 200465, 201257 | Nodes of 0.2 cores take sections from each other: 13 to 34 takeovers. With 1 core, each passes with 1 to 7. Seed 177423 now passes by timing. |
| 180928 | On a rate-limited node, the speaker's input stopped about 0.3 s before the section's term ended. The term confirmed the audio watermark, so the rejoin came after 1.14 s. |
| 182255 | An owner that was cut off from its clients revoked the only standby that reached them, just after that one's pause. Video was back after 5.025 s. |
| 170075, 171183 | Unknown. They already passed before these fixes. |

## Placement

On real 2-core machines, an all-hands of 300 stayed in one section, because the size was 225 and no peer was emptier by that much. Its node shed load, and could move nothing.
The first sections now have 75 members there, and at most 150 if every peer is busy. Later ones grow to 225, which keeps a room of 3,000 to about 18 nodes.

Overloaded nodes also all chose the same idle node, which passed the sections on: 21 moves in 150 s. A destination now consents to one source at a time.
In the test of four full nodes and an idle one, that took five moves down to one.

## A room of 3,000

| Cost | Fix |
|---|---|
| One frame of comfort noise in 20 is audible, and kept its sender relayed for 5 s | At most 16 quiet senders are relayed. Speech always is. |
| Every partition reported each open microphone to all others | A section sends one summary. |
| Each change of demand merged every partition's list | A rise applies at once, and a fall at the next tick. |
| Each join was a commit, and each commit a message to every member | Commits are 20 µs a member apart. |
| Each synthetic client copied its roster at each join | It skips the layout for a join without video. |
| Each join gets the whole roster | Remains. At 150 joins a second without media, the owner used 0.26 cores and the gateways 1.5. |

The workers' CPU time for each member, from profiles of `steadycall sim scenarios/town-hall.yaml`, fell from 192 to 73 ms with the first row, which came last.
With 600 members on six nodes it is 69 ms. Those figures omit sockets and TLS, and a sender's node still writes each batch once for every other node.
That run had no violation. Good links had 0.74% stall and 96% quality, and weak links 1.95% and 43%; much of the stall is the start of tiles in a run of 50 s.
The room has not run with media on real processes.

## The hop

A temporary build logged the time from a batch's flush until another node's worker handled it, with nine nodes and the generator on the 8 cores, about 80% busy.
The median was 3.1 to 4.3 ms. The p99 was 10 to 16 ms in 34 of 43 samples of 10,000 batches, and 19 to 56 ms in the other nine.

With only 33 members on a node, the relay takes about half of its CPU. Flushing every 25 ms gave 122 participants a core (one run) against 93 and 95, and added 15 ms to the p95 delay.
Among 1,000 schedules on nodes of 0.2 cores, 6 failed without it, 4 with it on busy workers, and 1 with it everywhere. Because of the delay, only a worker that sheds load does it.

## Quality

The 82% on good links in `load` was due to the seed, whose main speaker has a weak uplink. For its first 50 s without faults, `sim` gave 75.1% and `load` 74.1%.

Weak links do little better in an unspread room of 44 with eight tiles. We suspected the keyframe budget of large audiences. The means of four seeds:

| Keyframe interval | Weak links: stall, quality | Keyframes a sender-minute |
|---|---|---|
| 2.6 s, which stays | 1.26%, 48.3% | 28.0 |
| 2.1 s | 1.28%, 49.7% | 31.5 |
| 1.3 s | 1.24%, 51.0% | 38.7 |
| 1.3 s for the speaker only | 1.28%, 48.3% | 28.2 |
| 3 s instead of 8 for the fallback stream | 1.25%, 48.3% | 28.7 |

In a timeline of `all-hands.yaml`, the receiver's link is the limit, not the node's egress. Audio and eight fallback streams take about 330 kbps, and duplicates fill much of what no further layer fits.

## Results

`spread-all-hands.yaml` with seeds 8101 to 8103, with no violation. The `load` runs had the 8 cores to themselves, and two workers for each node.

| Driver | Good links: stall, quality | Weak links: stall, quality | Keyframes a sender-minute | Rejoins of the affected | Video gap at p99 | All rejoins |
|---|---|---|---|---|---|---|
| `sim` | 0.11 to 0.34%, 96 to 97% | 0.9 to 1.6%, 45 to 47% | 16 to 19 | 1 to 3 of 89 to 115 | 1.2 s | 18 to 31 |
| `load` | 0.13 to 0.29%, 95 to 97% | 1.0 to 1.6%, 45 to 48% | 18 to 19 | 0 to 1 of 81 to 102 | 1.0 to 1.2 s | 3 to 37 |

A core carried 134 to 138 participants. In `sim`, seeds 7622 and 8102 of `all-hands.yaml` had 0.26 and 0.31% stall, 20 and 23 keyframes a sender-minute,
and 41 and 37% quality, with a p5 of 39 and 34%.

## Open

[The next entry](room-sections-failover.md) addresses the second point. For the first, a lossless client of any worker now extends the delivery term of all.

- Weak receivers on a node near its egress limit rejoin without a fault. In two traced cases their video watermark stood still although their pictures were recent.
- If a section's owner is cut off from its peers while the store has no quorum, no standby can prove that it may take over. The call then stays split until the fault ends.
  Letting section 0's side win was not built, because a zone in the minority could then take sections.
