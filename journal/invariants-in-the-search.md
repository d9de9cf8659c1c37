# The control plane's invariants in the fault search

## Problem

The search drew only joins, leaves and media. It passed 20,000 schedules of a control plane whose README listed 21 cases of
lost data and wrong answers, because no schedule asked the questions: nobody was removed, and nobody sent a message.

## Design

The checker uses only what clients and API callers observe. A frame or message counts against a 200 if it *originated* after
the reply, so no bound on delays is needed. Frames count where they enter the link of a client that is still open, since the
design believes a client's acknowledgement.

The one exception is the excuse for a lost roster. `sim/copies.go` compares the highest roster version in the store and in the running
nodes before and after each destructive fault. Inferring copies from the fault list was rejected: it cannot tell which nodes held
the room, and would excuse a server that discards its copy.

`--requests` draws from its own random stream, so the plain and extended schedules keep their faults.

## What each step found in the old control plane

| Schedules | Seeds | Gaps or reordered messages | Media after a 200 | Resume after a leave |
|---|---|---|---|---|
| Requests, resumes, partitions of servers | 800 | 87 | 0 | 1 |
| The same, and clients cut off with their node | 500 | 58 | 4 | 1 |

The first version found no false 200, and that was the test's fault. A simulated client reached every gateway, so it learned of
its removal within a round trip and closed its session. A stale node can leak only to clients on its own side. The `cutoff` key puts them there.

The first version also reported only a schedule's first failure. Gaps were so common that they hid everything else, so each kind now has its own finding.

## The models

Two models are new. The one for shared resume transactions shows that a resume must not share a transaction that is already in flight.

The one for the store's clock refuted the rule as designed: "advance by compare-and-swap, to the value read plus the time since that read".
A gateway reads v and pauses, or waits out an outage, for a time T. A revocation commits with the expiry v + lifetime. The gateway then
writes v + T, and the revocation expires T early. The model is safe with three additions: each step is bounded, each expiry includes
that bound, and the expiry starts from a value that is current at the commit.

## Results with the new control plane

Seeds start at 700000. The release's search reports only a schedule's first failure, so its failing seeds were run again for promise 3 alone.

| Search | Release 59a92dc7 | New control plane |
|---|---|---|
| 20,000 plain | 3 miss promise 3 | 4 miss promise 3 |
| 3,000 extended | 11 lose a roster, 9 miss promise 3, 2 do not converge | 1 misses promise 3, 3 do not converge |
| 1,500 with `--requests` | | All pass |
| 900 with `--requests --extended`, after the fixes below | | All pass |

The roster counts do not compare: the release's search excused no destroyed roster. The extra plain miss is seed 705869, by 0.1 s. It passes when
every client has the fallback stream, and its cause is unknown.

Of 2,000 schedules with `--requests --extended`, two rewound a screen tile, which has since been fixed. Four were faults of the checker, all after a loss of the store or of every node:

- It counted an echo that arrived on a connection which the client had closed (twice).
- It assumed that a commit has a copy while every node runs. An owner that is cut off before the store's reply has none, and `GET members` can read it.
- It underestimated the bytes of small messages, whose backlog can exceed the budget.

The check then allowed a gap after any loss of the store, and a second index for a message that was repeated after such a gap.
It now needs the message's last copy to be destroyed: [messages-through-store-loss.md](messages-through-store-loss.md).

On real processes, the record of a separate raw client had no wrong answer in 62 random faults, many with store losses, and 13 faults under 900 clients.
Its one complaint was housekeeping: an ended room whose owner has died keeps that owner in its header for up to 100 s, and the script waited about 60 s.

## Final code against the release

Seeds from 81000001 (20,001 plain) and 82000001 (3,000 extended), at 38b16860 and 59a92dc7. Plain: one miss of promise 3 each (81005059; the release 81009090). Extended: the same two misses in both,
one node not ready in each, and ten roster violations in the release only, whose checker excuses no destroyed room. On the seeds from 700000, an earlier commit had four plain misses against the release's three.

## With regions, tombstones and interim replies

No schedule had a wrong answer. Promise 3 is missed twice as often as in the release, so that goal is missed.

| Plain schedules | 59a92dc7 | a844f4a3 | Later commit | Its seeds |
|---|---|---|---|---|
| 20,001 from 81000001 | 1 | 1 (at 38b16860) | 2 at 4cece460 | 81005059, 81009090 |
| 20,000 from 83000001 | 3 | 5 | 7 at 385e50d2 | 83000075, 83000182, 83002550, 83010866, 83011665, 83012151, 83012574 |
| 7,000 from 33000001 | 2 | Not run | 3 at 48889a1f | 33002072, 33005552, 33006390 |

The 3,000 extended schedules from 82000001 have two misses (82002662, 82002728) and a node that stays not ready (82001797), which are the release's counts.

None was traced. In the nine misses of the first two rows, seven reports name the media of a sender who was rejoining, so that is the first cause to look for.
Seeds 81009090 and 33005552 pass at c7706474 and fail at e059a397, the tombstones, whose further transaction may only shift the timing. Seed 83000075 passes at 2a8ae9ab and fails at f27e2703.

Other open schedules: `search --regions` seeds 1343, 1393, 1438 and 1444 lack a standby after 12 s. With `--spread`, see [sections.md](sections.md) and [relay.md](relay.md).
