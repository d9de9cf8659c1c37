# Reports of silence, and joins in a region's fault

## Problem

After the loss of a region the audio gap was 1.8 to 1.9 s at p99 in `load`, against a goal of 1.5 s. A standby [waits for the clients' report](region-detection.md), and their gateway is lost too.
A client waited 300 ms for media and 500 ms for its gateway, and then needed a new connection across regions: the takeovers came at 1.25 s, and those of spanning rooms, which need no report, at 0.4 s.

## Options

| Option | Verdict |
|---|---|
| Take over on silence | It moves every healthy call in a partition. It is the bound below. |
| Dial sooner | At most 300 ms less, and each hang of a node would cause a handshake for every client. |
| A second connection to another region, held open | It doubles the gateways' connections. |
| The standby probes the owner's media port | The partition may cut that path too. |
| **An ICE check to the standby** | Half a round trip, no cost without a silence, and the standby can count the clients that do not report. |

A page cannot send on a pair that ICE has not selected. So it opens a second peer connection, whose remote candidate is the standby, with a suffix on the node's username fragment.
During a call on four busy cores, its first check left after 22 to 240 ms in Chromium and 96 to 193 ms in Firefox. The Go SDK waits 150 ms for that reason, since the synthetic clients stand for browsers.
With both browsers in one region of `steadycall dev`, which was then stopped, one run had the takeover after 454 ms and audio gaps of 0.7 s. Two on a more contended host had 1.1 and 1.6 s, and their takeovers were not recorded.

The standby tells its peers, because clients that have media again report to no gateway, and a node that claims a room must know that the region is lost.

`sim` without video: 60 rooms of 2 to 12, most of them in the lost region, with joins around the loss. Seeds 1 and 2; the last row has seed 2.

| | Audio gap, p50 | Audio gap, p99 | Affected that restart ICE |
|---|---|---|---|
| Through a gateway | 1,410, 1,414 ms | 1,617, 1,604 ms | 97, 95% |
| Bound: no wait for a report | 718, 692 ms | 1,039, 1,087 ms | 66, 68% |
| A check after 350 ms of silence | 716, 678 ms | 1,042, 978 ms | 68, 71% |
| **After 450 ms** | 752 ms | 1,001 ms | 87% |

**Most clients still restart ICE, and two thirds would with no wait at all.** The standby needs 0.4 s to suspect an owner in another region. Its nomination, the client's packets and its first beacon then each cross the regions,
and the client's deadline is 900 ms from the last capture. That restart keeps the keys and interrupts nothing, and the new owner would start one anyway to add its standbys.

## Under load

`load scenarios/region-loss.yaml --duration 80s --seed 7431`, a new seed, 849 participants on 32 AMD EPYC vCPUs. **One run of each**, both valid and without a violation. The later commit also has other work of the same period.

| | d93dedd9 | c6d48e06 |
|---|---|---|
| Audio gap: p50, p99 | 1,372, 1,654 ms | 770, **1,719 ms** |
| Video gap: p50, p99 | 1,740, 2,102 ms | 886, 2,008 ms |
| Affected that restart ICE | 199 of 208 | 183 of 205 |
| New sessions, needless takeovers | 0, 0 | 0, 0 |
| Joins of 45 to 55 s at p99: acknowledgement, first audio | 5.8, 7.3 s | 3.6, 3.5 s |
| Joins of 60 to 70 s, first audio at p99 | 2.6 s | 2.5 s |

**The goal of 1.5 s at p99 is still missed, by the members who have just joined.** The loss falls in a surge. A session gets its standbys by an ICE restart after its handshake, so these members have no path to the new owner, and need another gateway first.
That run did not list them. In four seeds of `sim` with the same surge and no video, 9 of 497 affected members had a gap over 1.5 s, and each had been admitted 0.1 to 1.2 s before the loss. One other had 1.4 s, and the rest under 1.25 s.
The next step is to offer the far standby sooner, or to dial at 300 ms while no standby is reachable.

## Slow joins

Twenty joins to new rooms through the failed region's gateways, in `sim` (`joinFaultScenario`):

| Fault | Cause | Fix | Longest join |
|---|---|---|---|
| Loss | After 3 s of silence the client dialled the region's second gateway, and waited 3 s more. | A redial after a silence is raced. | 18.8 to 17.9 s; about half of the joins gain |
| Loss | A lookup claims nothing while the store was recently slower than 100 ms, since a partition may be healing. A store across regions is nearly always that slow. | Holders in a lost region are not awaited. | 17.9 to 5.9 s |
| Partition | Each gateway of the region waited 4 s for an owner. | It refuses at once if only its own region answers, and that has lost the store. | 12.3 to 2.5 s |

The rest is the 3 s that a client gives a silent gateway, and the store's election if its leader was in the region.
A join to a room that lives in a cut-off region still waits for the repair. A claim would split that call, and the standby's replica has expired.
If the region has no call with media, nobody reports, and its rooms wait as in a partition.

## Needless takeovers in a partition

The scenario above with `isolate-peers` for 25 s, seeds 1 to 4, had three of them, with two causes. The same seeds now have none, and no new session.

- A client had followed its section's new owner, and then reached the previous one through a second cut-off gateway. Its watermarks were old, since its rejoin had not reached the new owner, so the Go SDK asked the previous one for a new session.
  The report counts that return as a takeover. Only a confirmed owner now outweighs a later one that sends packets. The JavaScript SDK never had that rule.
- After the repair, a node was appointed standby while its own heartbeats still waited for TCP's retransmission. It found the owner's region silent, and took the section 170 ms later. That rule now needs a reply since the grant.

The quicker refusals made the first cause more frequent, with five in the same seeds, until it was fixed. Two of the four seeds still have one audio gap of about 4 s, which is not traced.

One run of `load` at c6d48e06, with `isolate-peers` for 60 s, seed 7431 and 135 s, had no violation, needless takeover or new session. Of 208 affected members 26 restarted ICE, and the longest gaps were 0.9 s for audio and 1.3 s for video.
Joins 10 to 20 s into the partition had audio after 2.9 s at p99. **The run is invalid: 3 of 849 were still not admitted 25 s after the repair.** That is not traced.
`sim` has never shown it. Of three small runs of `load` on four cores, it occurred only in one whose generator fell 8 s behind. That run also had violations of the bitrate and dropped calls. The generator fell behind in a second one too, and both had needless takeovers.

`search --spread --regions --requests` passed seeds 205000001 to 205000120 with the reports, and 205000121 to 205000320 with every change.
Of 200 with `--regions --requests`, seed 205000340 ended with a standby that reached no client. It also does so without the fixes for joins and partitions, and passes at d93dedd9 and on later code. It is not traced.
Of 200 with `--spread --requests --extended`, seed 205000646 misses promise 3 by 0.8 s for a paused tile, as it does at d93dedd9.

## On a further seed

Three runs each at 55fc9e4d, seed 7441, are in [the results](../docs/results.md#regions-and-large-rooms). They are worse than the single runs of seed 7431: `global-peak` stalls for 4.11, 3.56 and 4.30%, and the
audio gap after a region's loss is 2,459, 1,553 and 1,549 ms at p99. All three runs of the partition are valid. The second has one violation of promise 3, and a longest video gap of 3.7 s; its log was not kept.
