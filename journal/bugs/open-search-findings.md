# Four findings of the search that stay open

**Found by** the search. `TestOpenFindingsKeepTheFailoverDeadline` and `TestOpenFindingsConverge` run the scenarios.

| Seed and scenario | Cause | Why it is open |
|---|---|---|
| 5001608, `store-waits-after-power-loss.yaml` | Every process crashes, and one store member stays down for 5.4 s. No node has a copy, so a claim needs the store, which waits for every member. | The absent disk may hold the only copy of an acknowledged write. |
| Extended 3258, `media-fault-without-test-clients.yaml` | Rebalancing replaces a first standby that has a media fault. With five nodes it gets no other standby duty, so it has no client to test, and its fault ends only by expiry. | Keeping it as a standby would leave a room with one working standby. `media-fault-expires-without-test-clients.yaml` shows its return after 60 s. |
| Extended 2768, `end-of-pause-lost-between-takeovers.yaml` | A screen plays while a gateway loses the message that ends its pause. The client limits that tile's picture time only while the beacon lists it. A second fault makes the screen seem idle, the beacon omits it, and the video watermark passes the first fault. | Both SDKs would have to hold the watermark until a `slots` message ends the pause. That can cause needless rejoins, and was not tried. |
| Extended 6000230, `slow-downlink-after-long-isolation.yaml` | After an owner's isolation of about 5 s, the estimate of a varying downlink stays at about 300 kbps for 4.5 s, and its tiles stay paused. | It has [since been fixed](screen-keeps-tiles-paused.md). |

Seeds 2768 and 6000230 themselves pass, because unrelated commits have changed their timing. Their scenarios have shifted fault times.

## Later extended seeds

These were classified from their minimal schedules and the servers' logs. No fix was tried.

| Seed | Result |
|---|---|
| 5441, 10169 | The store has lost its data, and the only node with a copy is isolated. The rejoin waits for it, as for one that hangs: `only-holder-isolated-after-*.yaml`. |
| 7100805, 7101387 | The kind of 5001608, with an absent store member whose disk is wiped: `store-waits-for-wiped-member-*.yaml` |
| 7897 | A throttle causes no takeover, and a paused tile is 84 ms late: `tile-paused-after-brief-throttle.yaml` |
| 7100506 | Passes |
| 7103109, 7103872 | The kind of 3258: with five nodes, a media fault ends only by expiry. Both converge in a run of 80 s, and not in one of 55 s. |

Two open schedules had begun to pass, so each was run 500 times with its fault times shifted by up to about 0.5 s. `end-of-pause-lost-between-takeovers.yaml` failed 151 times, and now has one of those timings.
`new-sessions-overrun-slow-uplinks.yaml` never failed, and is now a regression test. The change that made it pass was not identified, so its limit stays documented.

## Two seeds of a later search

Both were traced by a developer (a model), and are expected failures. No fix was built.

| Seed | Cause | Why it is open |
|---|---|---|
| 130011343 | A takeover of 0.63 s loses a whole utterance of 0.54 s. The speaker is then heard to be silent for 1.7 s. A second fault loses the next utterance, and the rejoin follows after 0.69 s. No speech arrived in between, so the checker adds the two. | A new owner cannot know whether speech was lost. It would have to hold the watermark back by the takeover's duration until someone speaks, which leaves under 0.3 s of the 0.9 s for the path, in every quiet room. |
| 130015970 | The kind of 5001608. The previous owner survives, but has yielded to a standby that is killed. All three store members fail, and one stays down for 8.3 s. | As there |

## A tile that is paused during a partition

Extended seed 150003506 was traced by a developer (a model). The viewer's estimate is 338 kbps on a link of 450 kbps, and a screen and a camera barely fit in it. The camera is paused 0.3 s after a partition that causes no takeover,
and stays paused for 4.2 s, although the measurement counts it as owed. The same run has such a pause at 30 s without any fault, so the cause is the allocation on a slow link. A change to that affects every slow link, and was not tried.

An unrelated fix changed the seed's timing, so `tile-paused-beside-screen-in-partition.yaml` starts the partition at 7 s instead of 6.67 s. Of 36 start times from 6.4 to 7.1 s, the last 12 fail.

## A repaired node without test clients

Three further options for seed 3258 were judged without a run.

| Option | Verdict |
|---|---|
| Keep the node as the second standby of one room | That room has one working standby, and its clients restart ICE every 15 s, for as long as the fault lasts. A live call would pay for the readiness of an idle node. |
| Peers probe its media port | The probes pass a fault between the node and the clients only, as in this seed |
| A shorter expiry | A node that is still faulty would report that it is ready sooner |

## Seed 7100805 passes without a fix

Its scenario fails with 3 of 40 neighbouring seeds. It fails with 20 of them, its own included, if the wiped member stays down for 6 s, and with none at 0.3 s. So the bug is open, and `store-waits-for-wiped-member-7100814.yaml` shows it.

## The search from seed 180000001

A developer (a model) traced these misses of commit 7587c66. Each fails identically at commit 8f7e55b. Those other than 180017833 were also run in the simulator of commit 7f5a4ee. They pass there, but its checker is less strict. No fix was tried, and none was run on real processes.

| Seed | Cause |
|---|---|
| 180001454, 180011007, 180017833 | The kind of 5001608. The rejoins take 5.6 to 7.7 s. Commit 7f5a4ee has longer gaps in the first two. |
| 180005164 | After a drain, a tile is paused for 0.5 s. The viewer's gateway hangs in that time, and delays the `slots` message that ends the pause by 2.3 s. The rejoin is 0.96 s late: `end-of-pause-delayed-by-hung-gateway.yaml` |
| 180010411 | The same after a throttle, with an isolated gateway. The message is delayed by 1.5 s, and the rejoin is 19 ms late: `end-of-pause-delayed-by-isolated-gateway.yaml` |
| 180012412 | Both gateways restart while the store has no quorum, and are then cut off, so they know no node. The simulated watch doubles its retransmission timeout up to 10 s, and is retried 8.6 s after the repair: `restarted-gateways-wait-for-watch-retry.yaml` |

Seed 180012412 depends on the phase of that timeout. With nine durations of the gateways' isolation from 5.5 to 13 s, the room is recovered at 24 s in seven. At commit 7f5a4ee, it is recovered at 26 to 27 s in four, and at 16 s in the others.
