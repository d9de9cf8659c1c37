> Commit a0b6490 has the code of this entry. That code is not in the product.

# The rare misses of promise 3

## Problem

At 2223541 the fault search missed promise 3 in 4 of 100,000 schedules, and none was traced. At that rate a search on eight cores yields one finding in 15 minutes,
and a fix cannot be told from a shift of the timing.

## Finding them sooner

| Method | Effect |
|---|---|
| `search --mutations 30`: a schedule whose clock passes 0.9 s for audio, 2.8 s for video or 3.5 s for a rejoin is varied while that clock rises | It costs a few percent, since near misses are nearly as rare as misses. It found about an eighth of the findings below. |
| A *dense* generator, which is not kept: three to six faults, partitions in place of clock steps, and a run that ends at most 8 s after the last fault starts | Three times the schedules a minute, and nine times the findings a schedule. It cannot check promises 1 and 5, or convergence. |
| To judge a fix: the finding with each fault moved by up to 60 ms, on the builds before and after | The counts in the tables |

Seeds from 50100000 on are of that generator, so `search` draws other schedules from them. The scenarios of most fixed findings are in its `testdata`.

## Rejoins that came late or never

| Seeds | Cause | Fix | Variants that failed |
|---|---|---|---|
| 40068788 | An owner without a standby vouched for silence for 2 s after a gateway fell silent. That gateway had the room claimed after 0.6 s. | The wait follows the gateways' real heartbeat period | 16, then 0 of 16 |
| 40056038, 50121360 | Two nodes that were cut off together took some clients. The owner replaced those standbys, which erased their lapsed proof. | A member that becomes unreachable just after a standby starts a term. Another zone's witness proves a majority only while a gateway is heard. | 9, then 3 of 16; the rest were slow rejoins |
| 50111862, 50119896 | A new session took such a sender for a newcomer | It omits only senders that were never heard | 13, then 0 of 16 |
| 40002127 | All of a new sender's speech had queued for 0.4 s behind its first video, and was dated 0.26 s too late | A margin of 200 ms in a microphone's first second | Passed with the fix; no variant failed on the later base |
| 50126814 | Speech from before a drain was dated after it, so the new term confirmed it | The same margin at the start of a term | The same |
| 726050504510 | The first margin shortened the time for which the beacon asks the client to confirm speech | That time includes it | 7, then 0 of 16 |
| 50107542 | A rate limit dropped a sender's speech, and its other packets counted as silence | Beyond the delivery term, only a silent audio packet shows silence | 3, then 0 of 16 |
| 50259886 | One rejoin during a store outage waived the roster's proof, and a later partition went unnoticed | The other proofs then bound silence | 7, then 0 of 16 |
| 50202056 | The Go SDK took a new owner for silent until it had applied its offer, so an old owner's offer ended the session | A nomination counts as a packet | A scripted test |
| 50409776 and four more | After a change of address during the handshake, the node sent its flights to the old one for 3 s. False Start made that visible. | DTLS from a checked pair moves the path | All five, then none |
| `fault-during-ice-restart.yaml` | An offer ended a rejoin while its repeated request was in flight, and the request's arrival raised the watermark | The node dates it half a round trip earlier, which does not cover a longer delay | That scenario |
| 30020205, 30089895, 50396833 | The checker added two faults' gaps across a pause | [The checker](checker.md#two-faults-across-a-pause) | |

The first three counts, and that of 50107542, compare builds that differ in several of these fixes.

## Rejoins that took over 5 s

| Seeds | Cause | Fix | Variants that failed |
|---|---|---|---|
| 40037911, 47050435248 | The owner still sent packets, so the clients reported silence only as the standby's grant expired | The gateway reports a rejoin that has stalled for 2.4 s | 6, then 0 of 6 each |
| 9238797 | A partitioned owner sent its last client away only if its peer and a gateway had fallen silent together | Any order counts, and a lapsed proof stands for a failed store | 2, then 0 of 16, with other fixes |
| 203050008367 | An owner read a higher epoch in the header, and did nothing | It writes the header, and is fenced | 4, then 0 of 16, with other fixes |
| 50119952 | The only node that reached the clients had stalled, and was not appointed | Repeated requests appoint it | 6, then 0 of 16, with other fixes |
| 50335677 | A throttled standby named the dead owner for 3 s, and the gateways preferred it to a node that had failed earlier | It names nobody after 1.5 s, and ranks last | 31, then 0 of 60 |
| 50455718 | So did a standby that reached no client | The same rule | 2, then 0 of 20, with other fixes |
| 50463443, 50230066 | Two nodes under a rate limit claimed the room in turn | A gateway asks a node whose replies are on time | 5, then 1 of 24; 4, then 0 of 40 |
| 50555082 | A gateway waited 2.35 s for a throttled node's lookup | 600 ms for such a node | 2, then 0 of 30 |
| 160050471828 | Requests for new sessions ended the owner's media silence, and reset the standby's evidence | Such members still count as clients | 12, then 3 of 24 |
| 50012740 | The second standby waited 650 ms for one that no client reached | It skips a node in quarantine for that cause | 3, then 0 of 30 |
| 50103773, 50432016 | The simulator doubled TCP's timeout at each fast retransmission, so 0.3 s of loss blocked a connection for 3 s or more | Only an expiry doubles it. **This makes the simulator more lenient.** | Not counted |

## What failed

- A standby that has lost every gateway was made to wait for the store. With that rule 2 of 26,000 dense schedules failed. But a takeover must work with no store and no gateway, and a standby cannot tell the two cases apart.
  So two nodes of one zone that are cut off together still take rooms.
- Starting a term whenever a standby falls silent raised the rejoins outside the affected rooms from 545 to 630, because senders in a long outage of their own became missing.
  We blamed a constant margin on speech first, and then the rule on silent packets; removing either changed nothing. The term now needs a member that becomes unreachable after the standby.
- Ignoring frames that were sent before the present delivery term cost no rejoin in 100 runs. The finding behind it, 50595892, no longer reproduced, so it was not kept.
- An epoch in `joined` would not help: a message that was in flight and a real return to that owner carry the same one.

## Results

| Build | Dense schedules | Misses |
|---|---|---|
| b12ecf3 | 52,000 | 19, of which 2 came from the short runs |
| The first fixes | 70,000 | 3 |
| With False Start, before the handshake's fix | 54,000 | 13 |
| With that fix | 38,000 | 6 |
| With the simulator's | 54,000 and 56,000 | 4 and 4 |
| With all of the above | 25,000, 73,000 and 52,000 | 0, 5 and 4 |

The ordinary search failed 2 of 15,000 schedules from seed 50010000; both causes are treated above or in the checker's entry. At 523cd94, before the change for
[joiners without keys](checker.md#a-joiner-that-has-no-keys-yet), all 30,000 from seed 50040000 passed. That is too few to show the rate; the dense searches suggest about 1 in 100,000.

In 200 runs of five rooms, with a third of the links on cellular traces and one node paused, the first fixes changed the affected clients' rejoins from 161 to 164, and the other rejoins from 541 to 559.
New sessions stayed at 6 and 36. The later changes to the watermarks altered no count in 120 runs.

## The search at dd6fe25

The seeds were fixed beforehand: 100,000 from 71000000, and 12,000 with `--spread` from 72000000. Just before, at dc219b6, all 40,000 from 70000000 passed. None of these failures is traced.

| Seed | Failure |
|---|---|
| 71087102 | A rejoin came after 1.006 s. The reduced scenario has one fault, `isolate-inbound`, in the call's first seconds, and zones 250 ms apart. |
| 72005924, spread | A tile of a rejoining sender resumed after 3.173 s, with no rejoin of the receiver. |
| 72009256, spread | No promise broke, but at the end a standby reached only one of two members. |

A `load` run of `peak.yaml` with seed 9722 shared its 20 cores with browsers and other clusters. Its generator lagged by 256 ms at p99, so it is invalid.
It had 191 needless takeovers and three reports on promise 3, which we did not examine.

## A second rejoin after a takeover

On two cores, the browser test of a sender that has not followed a takeover failed in 4 of 12 runs, and in 2 of 8 at b12ecf3. A listener rejoined more than once.
We first blamed a new session of the absent sender; keeping its outage across sessions changed nothing. The node's evidence showed the cause. A listener that gets only beacons needs 0.8 s
for a clean run of 16 packets, so the delivery term began just after its rejoin. The term is now dated from the run's first packet, and 18 of 18 runs pass.

With that change, 6,000 spread schedules passed. Of the 42,000 from seed 73056000, two failed, and both fail without it too. In 73080762 a tile under a rate limit resumed after 3.251 s with no rejoin.
In 73092781 a room ended unprotected. Neither is traced.

## Open

- A standby whose grant has just been revoked can still take the room. Clients that have had the revocation stay behind for a second (50207634, 50237156, 50591792).
- The client dates a picture by when it decodes it, so late frames from before a fault can hide a gap of up to 3.4 s (50129023, 50595892; inferred from the node's side).
- Shared loss is not inherited through a second takeover, so a tile that it had paused is excused (50575278).
- Speech that begins just before a second fault, after silence since the first, counts from its start (50653755).
- Of two nodes, the standby has no witness while every gateway is cut off. If the store then fails, the room waits for it (50432020, 50482691). So it does if no gateway can report the silence within 3 s (50847436).
- An owner vouches for silence until a new sender's handshake is confirmed, which can make a rejoin a few milliseconds late (50719671).
- Most remaining misses have zones 150 or 250 ms apart, and a fault on every node or nearly every one. A claim and new sessions then take 5.0 to 6.5 s, above all if a faulty node claims first
  (50114386, 50450815, 50268308, 50686125, 50692938, 50706291, 50831382, 50832200).
  In one of these a client waited 2 s at a gateway that reached no node.
