# Commands that set state: lock, rights, blocks, hands, attributes and the waiting room

**Problem.** Mute, remove and end only take something away, so a repetition is recognized by its effect. A lock and an unlock undo each other.
The room had no state of its own, rights were the token's, and a reload is a leave and a new join. Released SDKs must follow all of it.

## The room's state

| Option | Against |
|---|---|
| A field of the header, and a message of its own (the earlier plan) | It needs its own version, catch-up, webhook order and record of repetitions |
| A roster change of a new kind | Released SDKs take any kind but `leave` for a member |
| **An `update` of an unchanged member, which carries the state** | An empty room cannot be changed, and an observer sees a needless update |

The header repeats the state, because the log lasts ten minutes. The state ends two minutes after the last leave: a lone host's reload must not unlock
the room, and nobody could unlock an empty one through the server API.

## Order and repetition

Every accepted command stages a change, also if no value changes. Otherwise a delayed copy of an unlock that had changed nothing would undo a later lock.
The plan had the owner drop a command whose sender has a later one. That would lose "promote Ada" behind "promote Bob", so the SDKs send
conflicting commands in turn instead.

A command for all first changes the room's state, and then brings each member up to it. That step reads only the present state, so two such commands may interleave, and any
owner may finish one.

`TestFaultsChangeNoOutcomeOfASchedule` compares random schedules with and without faults, and found one flaw. The SDKs took `unavailable` for a result and released the
next command, which the first could then undo. They now repeat it. 400 seeds pass.

## Rights

| How the member learns them | Against |
|---|---|
| Its own roster entry | A member without rights receives no change. The gateway, the resume token and released SDKs would keep the old rights. |
| **A further `joined`** | The client repeats its pending requests |

The released JavaScript SDK waited, was admitted, blocked, demoted and promoted on one session in a single trial. An audience's promotion can take the same path:
`Operation.stageRecord` sets `Record.Admission`, and `sendChangedRights` sends the snapshot.

- Entries list only their difference from the usual rights. All four would add about 50 bytes to an entry of 110.
- An override is a difference too, and applies to any token. a0b6490 let a later token win, but applications mint one for each page load.
- Overrides are keys beside the removals, whose every replication carries them all. So only individual changes make one. Admissions, hands and attributes come from the identity's
  previous record in the log, and `block-all` is the room's state.
- `subscribe` cannot be removed. A client's acknowledgement proves that it has stopped sending, and not that a lost node has.
- My first `block-all` stayed pending after a crash, for a waiting guest who receives no change to acknowledge. No replica forwards such a member, so it is exempt.

## Other choices

- Unreliable data messages as reactions (the earlier plan) would be a million deliveries for one round of applause among 1,000. Counts are two messages for each member.
- A message of the server API has the sender 0 and a request ID, which a later owner looks for after the header's last index. If it lacks a payload there, it does not answer.
- An end that revokes tokens is one removal with an empty identity.
- An invitation is one identity. A link for many would let a removed guest return under another.

## Times

`BenchmarkModeration` times each request on real processes; [manual.md](manual.md#hosts) has its figures.

The worst gap was the host's page. With 1,000 members, its participant list open, and the test's probe running, on four cores of a busy machine that also ran the cluster:

| Until the page has drawn it | 6 members | 1,000, one run | 1,000 with `content-visibility` on the rows, two runs |
|---|---|---|---|
| `admit-all` | 122 ms | 1,656 ms | 474 and 963 ms |
| `block-all` | 39 ms | 833 ms | 503 and 669 ms |
| A hand from each | 58 ms | 1,031 ms | 483 and 714 ms |

On the servers, a command for 1,000 is 16 transactions and 16 broadcasts. Members could derive a block from the room's state, which would make it one of each.
That needs the state in every section's feed, and released SDKs would still need a change for each source that is on. It was not tried.
