> Commit a0b6490 has the code of the passages that it added to this entry.
> That code is not in the product. `git diff 7f5a4ee a0b6490 -- journal/watchdog.md` shows the passages.

# The client's watchdog

[Watermarks](watermarks.md) have replaced these rules.

## Problem

If no standby takes a session over, the client must be told to rejoin within 1 s of the failure. The servers cannot always
do that: the owner, its standby and the client's gateway can fail together. But the only symptom that a browser has is
silence, and silence has innocent causes: a burst of loss, an outage of the client's own link, or a room in which
nobody speaks. A needless rejoin costs a handshake and restarts both bandwidth estimates, on the link that can least afford it.

## What was tried, in order

The evidence is `steadycall search`, which simulates random fault schedules, and unit tests against a real media worker.
The servers changed between the counts below, so only the pairs marked "same build" show one change's own gain.

1. **Timeout only, rejected on paper.** 800 ms of silence, then rejoin. It replaces the session after every outage of the
   client's own link, where waiting is faster.
2. **Rejoin only if the gateway is heard, rejected on paper.** At 8% loss the gateway's reply is often one TCP retransmission
   late, which would miss the 1 s. So the decision and the request are separate: `Rejoining` is emitted on time, the request
   waits for a sign of the gateway, and `RejoinCancelled` follows if media returns first. Twelve rooms on recorded cellular
   links for 120 s had no rejoin with the final rule.
3. **Busy and idle sessions.** 800 ms if 20 packets had arrived in the last second, else 6 s, because with bursts of mean length 2
   a sparse flow loses 800 ms of packets too often. A heartbeat that vouches for the owner also gave 6 s, for the case that
   the last speaker simply stops. The wrong guess was that an idle client has nothing to lose: the search showed speakers in audio-only
   rooms, who receive almost nothing, waiting 2.3 to 2.8 s once somebody else spoke. The split was removed, and a
   voucher now lasts only 800 ms. That fixed three of the five saved schedules (same build).
4. **An owner that sends but receives nothing** was the other two. Its reports and ICE checks kept resetting the timer.
   Now only media and transport feedback stop the pings, and a heartbeat that does not vouch for the owner sets the deadline from the last media.
   A first version ignored such heartbeats for 3 s after a takeover, when a gateway vouches for nobody. A schedule with a second
   failure 180 ms after a takeover broke that, so the exception now ends with the first media from the new owner.
5. **No gateway answers either.** Applying the media deadline then too took the search from 25 to 13 failures in 1,500 (same build).
   The price is an occasional cancelled `Rejoining` in a silent room on a lossy link. The client also dials another
   gateway 400 ms later, instead of after the 3 s signalling timeout.

One crash was found by the search and not by the unit tests: a leave during a silence left the timer armed.

## Media that a takeover does not restore

The watchdog above sees only silence. A client that moved in time but whose speaker did not, or whose tile got no keyframe, was never told
anything, and that was most of the 150 failures in 10,000 schedules. It also means that a defect which loses one stream for good went unnoticed by the client.

The promise names the remedy: such a client is told to rejoin. That does not help when the fault is the sender's, so we considered two
cheaper readings and rejected both. Excusing a rejoining sender in the checker weakens it. Emitting the event and never acting on it satisfies
only the checker. A rejoin that keeps the old session until the new one plays would cost nothing, but needs two sessions for a member and two sockets in the Go client; it was not built.
So the rejoin is real, and the work went into making it rare.

| Step (failures in the search, same seeds) | Failures |
|---|---|
| Before | about 150 of 10,000 |
| Deadlines after a takeover; the new owner lists the previous speakers until it hears them | 11 of 1,500 |
| Watch the handshake too; 700 ms of silence | 17 of 3,000 |
| Expect audio unless the owner confirms silence (`incomplete`); one polled state machine | 7 of 3,000 |
| Count only continuous audio; wait 500 ms after a takeover; the checker's pending rejoins; a second standby landed meanwhile | 3 of 4,000 |

Wrong guesses:

- **Any audio packet means that audio is back.** Comfort noise of another member is forwarded too, so the SDKs now look for consecutive frames.
- **The server must replicate who speaks.** The client knows better that it was hearing somebody, so that code was removed (a78b648).
- **Every unmoved member matters.** A member who had been offline for a second made a healthy speaker rejoin, which a field test caught. The old owner now
  marks such members in their replicas.
- **Missing audio after any silence is a failure.** A browser on a collapsed link rejoined with no fault at all. Without a takeover, a fresh report that the owner runs now ends the wait.
- **A fixed 700 ms is enough for a gateway.** At a round trip of 600 ms the client redialled for ever. The waits now double.
- A timeout of 600 ms for total silence would have fixed one schedule in 4,000, and would show "reconnecting" at every damped takeover. Not kept.

The price, in rejoins among affected receivers after single failures:

| Links | Before | After |
|---|---|---|
| A third weak, as in `peak.yaml`; 12,000 receivers | 0 | 3 to 9 |
| Half very poor: outages, 150 kbps, 10% loss, 300 ms, 1 s of queue; 2,800 receivers, new seeds | 5, with 12 violations | 97, with 1 |
| A third on recorded cellular links | 10 of 2,650, with 3 violations | 205 of 5,300, with none |

On the very poor links most of those rejoins are needless: the link that was down stops the promise's clock, but no client can know that in time.
The node therefore marks the tiles of a sender whose link is out in either direction, and the client stops its clock for them. Marking low estimates too (an uplink under 250 kbps, a downlink under 150)
took the cellular rejoins from 205 to 130. It was removed, because an estimate can be low on a link that is not, and the independent check found violations that it hid from the client.

The timeouts began at 940 ms and 2.9 s. They became 880 ms and 2.65 s, and later 800 ms and 2.55 s, because a queue on the link makes the last packet, from which the client dates the failure, up to 300 ms late.

## Failures without a takeover

The search's links are slow and steady, and its rooms have at most one camera. A second generator, not kept, used the weak links of `peak.yaml` made worse (round trips to 300 ms,
queues of 100 to 800 ms, bursts of 3), all cameras, a screen share in a quarter, and one or two faults, whole-cluster ones among them. It failed 19 of 6,000 after the fixes of the servers, nearly all by video.

| Cause | Change | Gain |
|---|---|---|
| A node was throttled or cut off, nobody took over, and a tile stayed frozen. No deadline existed. | `ownerDown` and the new `ownerUnstable` start the video deadline, dated from the oldest picture | 19 to 8 of 6,000, with the row below |
| The last packet had waited in the link's queue | All queueing in the round trip counts against the downlink | Not measured alone |
| A lower VP9 spatial layer counted as a picture | Only the end of a picture counts | 2 of those 8 |
| The listener's own interjection postponed its deadline | Only the turn that was in progress at the failure does | 3 of the search's 15 |
| A failing owner confirmed a silence, and the next failure dated the wait anew | A confirmation is void if another failure follows within 1.76 s | 2 of 20,000; by inference also the violation of the 400-node run |
| An owner cut off from its peers went on forwarding some media, which dated the failure late | `takeover` carries the failure's age | 1 of 30,000 |
| A client whose answer was lost with its gateway stayed on a replaced owner, whose feedback satisfied the watchdog | Only RTP or the gateway extends the deadline until the gateway has been heard after an answer. A first version discounted feedback instead, and a lone speaker then rejoined needlessly after a takeover | 2 of 30,000 |
| An owner was throttled while the client had no gateway | The loss of the gateway starts the video deadline, and the next report confirms or ends it | 1 case of the independent check |
| A lone speaker stayed on an isolated owner while it looked for a gateway | Losing a gateway that reported the owner down starts the audio wait | 1 of 20,000 |
| A replaced owner that had been unreachable vouched for a silence; a fault began after the gateway was lost | An unstable owner ends no wait; the video wait restarts for as long as there is no gateway, and in the Go SDK covers tiles that the owner never confirmed | 2 of 20,000 |
| Several deadlines were 2 to 50 ms late | 800 ms and 2.55 s, as in the JavaScript SDK | The audio one left rejoins at 12 against 15 of 12,186, and 256 against 258 of 5,297 |

Rejoins after single failures did not rise on the links of `peak.yaml` (10 and 7 of 12,190), and went from 231 to 251 of 5,300 on recorded cellular links.

- **A mistake that the search caught.** A new session took the gateway's "owner has just changed" for trouble, and rejoined again 150 ms after its handshake, in a loop.
- **Judging video only at the deadline**, not at the first success, was tried for tiles that the rising estimate unpauses late. It fixed no video case in 2,795 runs with a screen share, and raised rejoins from 6 to 10 of 12,188.
- **A permanent video deadline** was rejected on paper: on a link under 100 kbps it would rejoin for ever with no fault.

What a client cannot know remains. A frame that was captured before the failure and arrives a second later looks like a recovery; capture times would tell, but a new owner has no sender report yet.
And the number of owed tiles follows the link's true rate, of which the client has only the node's estimate.

## Silence needs evidence

Three of the last four findings had one cause: the owner called its list complete although a member was missing, because that member's link was already out or 5 s had passed. I had left that on the guess
that waiting for such members would make their rooms rejoin after every failure. Measured, it does not, as long as the request is postponed: most return first.

| Rejoins among affected receivers, 160 single failures each | 22c77a9 | c656123 |
|---|---|---|
| Links of `peak.yaml` | 5 of 2,826 | 8 of 2,826 |
| A third on recorded cellular links | 139 of 2,837 | 128 of 2,837; but 299 against 268 over all receivers and times |
| Half on extreme links, 900 runs (first column at a state between the two) | 248 of 3,944 | 268 of 3,944 |

So the owner now reports the plain fact, with no timeout, and a member counts as present only once its media arrives. The client exempts no speaker, keeps the wait open through speech for 5 s
after any sign of failure, and needs 80 ms of speech. The gains were not measured one by one; each rule has the finding that it fixed in `internal/testbed/search/testdata`.

The price is in rooms with a member who stays offline. In one such scenario of the independent check, 8 of 25 clients on good links were told and 4 rejoined, to no use; none had before.
And the notice is now further from the request, by up to 5 s. **None of this brings audio back sooner.** It only makes the client say so.

Mistakes:

- A delay of 1.5 s for every request failed `TestTakeoverDuringClientOutageNeedsNoRejoin`, hence 5 s in a quiet room. That also loosened the tested limit of 2 s for a member who merely has not moved,
  so the 5 s now need `sendersOffline` or the client's own speech. The figures above predate that.
- The independent check found three rejoin loops that my searches had not, since a rejoin is no violation. The Go SDK overwrote the cause of a rejoin, so each one started a new alert.
  Tiles that a node had shed for CPU were expected after every stall: 147 rejoins by 12 clients in 40 s. And the previous SDK looped on a flag that no longer expired, so the flag got a new name.
- Expecting audio whenever a gateway misses a heartbeat doubled the rejoins after gateway failures, from 2 to 4 in 48 runs. It now needs a second sign.

Under egress caps of 8 to 40 Mbps, 14 of 160 runs missed the video deadline: repeated snapshots and resuming tiles delayed the first pictures of the rest, and the client took the cap for its own link.
With first snapshots ahead of everything, and the reason `overload`, none did. Rejoins there rose from 3 to 59 of 2,661, so much of that gain too is by telling the client.
On a node short of CPU those rejoins did harm: 14 of 16 clients left 100 ms before their snapshots, and a new session gets none. That request now waits 5 s too.
That left 4 to 9 of 16, because the real limit was one snapshot for each allocation, every 200 ms. Sending them together took that video gap from 2.8 s to under 1 s with no rejoin, and the rejoins under egress caps from 59 to 11.

Not built: a notice whenever the client's own path delays media by a second. It would close most of what remains, and would never lead to a rejoin, so it would serve only the checker.

## Pair selection

The Go client copies libwebrtc's order, in which a pair's writable and receiving states outrank its nomination. After a long outage a browser can
therefore select the standby although nothing was taken over, and later return. Both SDKs keep the owner's offer beside the
held one, and apply whichever matches the selected address.

The Go client differs in one way: it keeps one socket and one pair for each remote address across ICE restarts, where
Chromium gathers new ports. The browser tests cover that difference.
