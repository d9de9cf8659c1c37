# A rejoin tests the path before it changes the session

## Problem

At its deadline a client restarted ICE, and 3 s later it asked for a new session. After the loss of a region, 77 to 84% of the affected clients did the first, although a standby had their media by then or soon after.
Because that was costly, the SDKs and the node had exceptions for outages, overload and offline senders. Each could also make a needed rejoin late.

## The rule

The deadlines stay 900 and 2,800 ms, and the application is still told. The session changes only when the other side answers by signalling, and its path does not.

| Who decides | Evidence | Action |
|---|---|---|
| The owner, at once | A request | It repeats the present offer without SDP, and raises the watermarks |
| The owner, a round trip and 250 ms later | The client has sent nothing, or acknowledges nothing | ICE restart |
| The client | The watermarks in the beacons stand still for 3 s, or its own for 10 s | New session |
| A new owner with its claim | The client has answered its offer, and has not moved | New session |

The client's two timeouts run on a *contact clock*. It advances for 600 ms after each message that shows a live owner, unless a request has waited that long. So it stops in an outage of either direction of the client's link.
The Go SDK also checks every pair at the deadline. A browser cannot without a restart.

| Option | Verdict |
|---|---|
| The client asks for the restart, after 1 s without a beacon | Not built. It needs a third kind of request, is 0.7 s slower, and gains nothing for the SDKs of 0ebace08. |
| **The owner tests the path** | Chosen. Those SDKs already accept a repeated offer. |
| Stop the clock by the heartbeat's `inputAgeMs` | Not built. An answered request shows the whole way to the owner. |
| Always hold the watermark at the client's latest packet, for a blocked uplink | Not built. With a packet every 400 ms from a silent microphone, one loss would cause a rejoin. |
| Delete the proofs of a sender's absence | Done. Its listeners get one brief rejoin at a takeover, and two at a drain. |
| Delete `waiveIfRejoined` and `HasOwnOutage` | Not done. They turn a lasting lack of evidence into one notice to the application, instead of one every 900 ms. |

With the two fixes below, the product is 150 lines shorter: 344 added and 494 removed.

## Results

f1522e6c against that commit with only these changes, in `sim`, on a machine that was busy. Before, every rejoin restarted ICE unless the node was overloaded.
`ice_restarts` counts the offers that replace a path. **After any takeover, each client still has one ICE restart that adds the new standby, while its media flows.** That is not counted in either column.

| `region-loss.yaml`, seed | Affected | Rejoins before | Rejoins after | ICE restarts after | Audio gap p50 / p99, ms | Video gap p50 / p99, ms |
|---|---|---|---|---|---|---|
| 4401, 70 s, the rule alone | 228 | 176 | 176 | 1 | 737 / 2,055, then 737 / 2,003 | 920 / 2,586, then 920 / 2,484 |
| 4402, 62 s | 288 | 238 | 229 | 4 | 761 / 2,159, then 750 / 2,336 | 913 / 1,852, then 855 / 1,740 |
| 4403, 62 s | 244 | 206 | 200 | 2 | 762 / 1,733, then 754 / 1,638 | 877 / 2,010, then 879 / 1,751 |

No run had a violation, and two clients of the 760 needed a new session. With the faster takeover of 717a09da as well, seed 4401 had 60 rejoins and 2 ICE restarts among 230.

| Other run | Before | After |
|---|---|---|
| `peak.yaml --scale 0.3 --seed 4401`, 115 s, 98 affected | No rejoin; worst-1% stall 2.13% | The same |
| `gray-failures.yaml --seed 270110`, 160 affected, the rule alone | 7 rejoins with a restart | 8 rejoins, no restart |
| A [town hall](bugs/new-section-causes-rejoins.md) of 600 | 25 rejoins | 4 |
| `search`, 2,000 from seed 4400000 | 1 miss | The same one |
| 150 from that seed with each of `--requests`, `--extended`, `--spread`, `--regions` and `--audience` | No miss | No miss |
| 600 from seed 2701140000 with the first four together | 20 misses of promise 3, and 2 of convergence | 21 and 4 |

After one node's failure, none of 464 affected clients restarted ICE, in those runs and one of presenters. That is too few to show a share under 0.5% with confidence.

## The remaining misses

- **All 21 of the combined search** wipe or roll back every disk of the store. In the two that were read, four nodes fail at that instant, and the rejoin needs a new owner and so the store. In seed 2701140319, the loss was noticed 2.3 s after the restart, and the generation opened 3.9 s later. No rule of the client shortens that.
- **Seed 4400426** kills both nodes while the store's leader is throttled.
- The misses of convergence are late echoes of data messages, after about 200 from one member. They were not traced.

A later search had 40 schedules for each of the 64 combinations of the options, from seed 944000000 in steps of 1,000. Of those 2,560, 16 missed promise 3. Their minimized forms have at least two faults,
and 15 wipe or roll back every disk of the store. The other throttles a node after two partitions, and was not traced. Nor were the 38 misses of convergence, most of them late data messages.

A further 840 simulations had one fault each: 12 actions on a node, a zone or a region, for 0.7 to 8 s, on mixed links. None missed promise 3, and two [rewound a tile](bugs/relay-replay-rewinds-after-two-takeovers.md).
Sixteen of `region-loss.yaml` at a quarter of its size, with the fault in a surge at 14 s, had no violation either.

## Costs and wrong turns

- A path that has really failed gets its ICE restart a round trip and 250 ms later.
- A request that arrives while only the client's downlink is out still causes an ICE restart. The owner cannot tell that from a failed path.
- The restart had hidden [a bug in the JavaScript SDK](bugs/late-offer-undoes-takeover.md). Any other state in which the path works and the client discards its packets now costs a new session after 3 s.
- The first version of the [move timeout](bugs/own-outage-costs-the-session.md) let a client follow a cut-off owner.

The [replaced tests](replaced-tests-harmless-rejoins.md) are listed apart.
