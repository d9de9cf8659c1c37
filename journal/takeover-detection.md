# Deciding that an owner has failed

## Problem

A standby must take a room within about 250 ms of a hang, because 1.5 round trips of a 160 ms link and some loss use
the rest of a 600 ms gap. It must also never take a room because of its own deafness or pause. The starting design asked
for heartbeats, a witness and a fresh client response; done one after another they take 250 + 150 + 160 ms.

## Decisions

**Request and reply, not pushed heartbeats.** An owner that can send and cannot receive would keep pushing heartbeats
while its calls are silent. A reply proves both directions, needs no subscription state, and its echoed send time makes
a reply that was queued in a healed TCP connection harmless. It costs twice the messages. Rejected on paper, not measured.

**Witnesses probe on demand.** Standing witnesses would need 50 ms heartbeats from every gateway to every node. Instead
the standby asks after one missed heartbeat, the witness sends one probe and waits 140 ms, and the client checks run at
the same time. Both finish inside the 200 ms timeout, so they add nothing to the gap.

**One running clock.** Every timeout that blames a peer is measured on a clock that stops while the measuring process is
late for its own tick. That replaced separate "discount my stall" rules in the monitor, the witness, the recovery query,
the gateway's client timeout and the member timeout. A grant's expiry alone uses real time, since a paused standby may
have been replaced.

**Closed connections skip the wait.** If the standby and a witness both see a close, there is nothing to steal.

**The highest promoted epoch wins, even if its grant was revoked.** The starting design has the takeover compare-and-swap
on its grant, and lose if the old owner has replaced the standby meanwhile. But by then the clients have followed a higher
nomination and will not come back, so losing means a rejoin for all of them. An epoch is used by one process only, so
letting it win is safe. The cost is that a removal must wait out a replaced standby's 3 s grant before it is confirmed.

**Damping is for each room.** A node-wide longer timeout after a wrong suspicion would have left the remaining rooms of
a throttled node on it. Only the rooms that just moved get 450 ms.

## Measurements

`steadycall sim scenarios/repeated-failover.yaml`, 95 participants of whom a third are on weak links, about 1,280 gaps
for each seed. Each row changes one thing.

| Change | Figure | Before | After |
|---|---|---|---|
| A witness that has just seen the close answers without dialling again | Crash to takeover, in the traces read | 1 ms or 51 ms, by a race | 1 ms |
| Nomination retries every 20 ms instead of 50 | Audio gap p99 after a hang, seeds 1 to 3 | 642, 608, 667 ms | 574, 554, 558 ms |
| No keyframe request from a node that has just stalled, or whose sender is silent | Most requests to a sender in 3 s: hang | 4, 4, 4 | 4, 3, 3 |
| | The same, owner cut off from its peers | 5, 6 | 4, 4 |

Shortening the 200 ms timeout was the obvious way to the 600 ms goal and was not needed. The tail was burst loss of the
nomination, which costs one retry interval for each lost packet. The timeout stays where a 200 ms pause of a virtual
machine usually moves nothing.

The keyframe requests were a surprise: the new owner kept to its limit, and the extra ones came from the *old* owner, on
waking or on seeing its uplinks stop. One request that it sent just before failing can still make a fourth.

## What the fault searches found

The 25 scripted fault tests found one defect: a node with a hung worker still answered the recovery query, so nobody
claimed its rooms. Random schedules found the rest, all from one wrong assumption, that epochs only ever rise for a client.
A standby can take over without the store, serve for a second and die, and the old owner then keeps the room.

| Finding | Fix |
|---|---|
| The client held a session ID above the surviving owner's, and ignored its offers for ever | New IDs start above the one that the client names |
| The same with an answer that arrived between two attachments (1 schedule in 10,000) | The gateway holds that answer, and the owner replaces the session |
| The gateway would not follow a lower epoch | It does once the higher one's connection is closed, and marks the session lost |
| The dead owner had acknowledged data, so the survivor waited for a sequence that would never be repeated | A gap that stays open for 5 s is accepted |
| An owner that nobody told, and that had nothing to write, kept a room for 30 s | An owner without clients rewrites the header every 3 s |
| A client that had moved to the dead node was reassured by heartbeats about the survivor | Heartbeats name their epoch |
| Two owners offered the same ICE generation, and the client answered both with one answer | A new owner jumps the generation by 100 |
| A sender whose cursor came from the dead node never got its echo | A repeat that the replay does not cover is echoed directly |
| A drain gave up within a second because its peers were briefly silent | It waits unless every peer is draining or closed |

After these, `go test ./internal/sfu/control -run RandomFault -schedules 10000` passed. Each schedule has about 20
overlapping faults in 10 s.

A run on separate machines then found a fault that no scenario had: an owner cut off from its clients only. It answered
every heartbeat, so 39 of 41 receivers had a 9 s gap. Making such a node stop answering was rejected, because an outage of
all its clients looks the same from inside. It reports the silence instead, and the standby, which can ask the same clients, decides.

The worst finding came from 60 real 2-core machines with 11,389 participants. One crash of a 129-room node cascaded: 45
healthy nodes lost their rooms within 5 s. Each heir sent all its ICE restarts at once, about 70 KB each, its heartbeat
replies queued behind them, and six of eight heirs were taken over 0.72 s after their own takeover, which is the settle
delay plus the timeout. No simulation showed it, since control messages cost no CPU or bandwidth there, and damping only
looked backward, at takeovers already known to be needless. Restarts are now paced for the whole node, and the longer timeout
also applies to an owner that is absorbing a takeover or has recently answered late.

With that change, and with large messages compressed between nodes, the same run had no cascade and no rejoin.

## A session in mid ICE restart

The first version made such a session rejoin at a takeover, reasoning that the window is only 0.4 s of its life. That
was wrong once standbys were rebalanced, which opens the window for a whole room without any fault. A single crash
then caught a speaker in it, and the listeners had a 1.2 s gap. Now the new owner continues any session whose keys it has:
the gateway repeats the client's last answer, and a client that has none gets an offer with the new owner's candidates. In
the run that showed it, rejoins went from 2 of 34 to none, and the longest audio gap from 1,432 to 403 ms.

## Blocked in one direction

An owner whose outgoing media alone is blocked still hears its clients, so a second detector watches transport feedback
and ICE responses. In simulation it moved all of about 470 affected clients, with an audio gap p99 of 862 to 963 ms. But on
nodes with one or two clients, on links with outages, up to 300 ms of delay and 15% loss, it caused 7 needless takeovers in
8 runs. It therefore applies only from eight sessions, and 14 such runs then had none.

### At any number of sessions

Nodes with few sessions still missed the promise, so the threshold had to go. The silence now starts when sent media goes unacknowledged for 1.5 mean
feedback intervals. `isolate-clients-outbound` on one room of two or ten, 60 seeds each, has a median worst gap of 0.70 to 0.79 s and no violation. For a pair, 3 of 240 receivers rejoined and the longest gap was 1.06 s.
Needless takeovers were counted in 60 runs of 2 minutes, with pairs alone on their nodes, round trips up to 600 ms, 15% loss and outages:

| Step | Needless takeovers |
|---|---|
| From eight sessions only | 0 |
| No threshold | 59 |
| A repeated check keeps its transaction. I guessed that discarded responses were the cause; they were not. | 56 |
| The standby needs five responses, and responses to retransmissions count | 13 |
| A margin of 50 ms instead of 100, which wins back half of the 80 ms that the five cost | 21 |
| Media sent in the same 50 ms as the last acknowledgement counts as unacknowledged. Without that, a second fault went unnoticed for 1.9 s. | 30 |

With the weak links of `peak.yaml` instead there were none. A needless takeover costs one short gap and a missed one breaks a promise, so the 30 stay.

An owner that receives nothing used to check its clients every 20 ms for as long as the fault lasted. A client answers each check from an unwritable pair with
a triggered check, which displaced its checks of the next standby. That probably was the 7 to 9 s to a new standby after `isolate-inbound`. A node that hears
no other server now stops checking.

## Nodes that lose CPU time

On contended virtual machines the stalls that cause a takeover come 10 to 50 s apart, and the marks for a stalling node lasted 2 to 3 s. A node now reports its
longest stall of the last minute, and the timeout is three times that. Stalls over 600 ms are left out: they are failures, and would only slow the next failover.

Rooms taken over in 8 runs of 4 minutes, with 9 nodes and 36 rooms, in the control-plane model. Stall lengths are log-normal. No run had a rejoin.

| Mean run time, median stall, sigma | 3 nodes starved: before, after | All 9: before, after |
|---|---|---|
| 40 ms, 30 ms, 0.8 | 101, 70 | 436, 137 |
| 30 ms, 15 ms, 0.9 | 102, 30 | 465, 78 |
| 200 ms, 60 ms, 0.6 | 98, 51 | 397, 94 |
| 1.5 s, 100 ms, 0.5 | 114, 20 | 770, 71 |

The price is that a real failure of such a node takes up to 250 ms longer. The timeout cannot rise further within the 1 s promise.

## A zone that is cut off

Such a zone's standbys, with their own gateway as witness, took rooms from live owners. A majority of witnesses would also forbid takeovers in the smallest clusters.
Healing the split afterwards, by a handover to the second standby, fails when the second standby is the one that took the room. So the standby now needs the store or a node of another zone, where
there are three zones. The simultaneous silent failure of two zones looks the same from the third, and there the clients' rejoin requests release the takeover, about 0.5 s later.
With two zones nothing distinguishes a partition from the failure of the zone that holds the store's majority, and fast failover was preferred at first; see [zone-partitions.md](zone-partitions.md).

The new `partition` action showed a second defect: after the heal, a node whose connections were still in TCP backoff claimed healthy rooms, and all their clients
rejoined. In 60 runs, refusing such claims for 5 s after a store outage took the needless moves from 155 to 2.
