# The longest callback of a large room

No room may hold the control loop for over 20 ms. Only a takeover of 5,000 members without media had been measured.
`BenchmarkLongestCallback` now takes one room of 10,000 publishers with media through every operation.

| Longest callback in ms, three runs on an idle machine | Before | After |
|---|---|---|
| Fill; the same on a used cluster | 27 to 35; 32 to 65 | 15 to 29; 18 to 51 |
| Idle (`GET members`, status, a mute) | 16 to 23 | 6 to 9 |
| Loss of a gateway | 23 to 36 | 8 to 12 |
| Every member resumes | 38 to 61 | 14 to 22 |
| Appointment of a standby | 30 to 35 | 17 to 30 |
| Takeover | 38 to 56 | 22 to 25 |
| Drain | 32 to 55 | 16 to 25 |
| Report after a loss of the store | 61 to 87 | 12 to 16 |
| Recovery from the store | 45 to 104 | 12 to 20 |
| Every member times out | 51 to 77 | 11 to 34 |
| End | 10 to 12 | 6 to 9 |
| Any operation, at a gateway | 13 to 16 | 15 to 23 |

"Before" is the parent of fa0d1c42 with the benchmark added. The changes were not timed one by one.
With 5,000 members, only the drain exceeded 20 ms (17 to 39). With 10,000 and no media, the second fill did in every run
(36 to 41), and the report and the timeouts once each (22). **So the bound is not met.** All processes and clients share
one heap here. Its garbage collection is the likely cause of the scattered maxima: with `GOGC=400` and the thread's CPU
time, no callback of the run without media exceeded 15 ms.

## What was wrong

| Cause | Fix |
|---|---|
| The tick of each second visited every member, at 2 µs each | `eventloop.VisitInSteps`, 256 at a time |
| One replication message had all changed members | Parts of 256. Only the last raises the replica's version, and is acknowledged. |
| A claim built its states and reconciled the members at once | Steps, during which the room works as before its claim |
| One commit ran every waiter, and one claim every deferred request | Steps |
| A report encoded every member's key | Steps |
| Each leave in a log moved all later records of a copy | One pass for all leaves |
| The lists of each 50 ms tick grew by doubling | Sized in advance |
| Maintenance scanned all members four times when no standby reached any | A count of the checked paths |

## Second pass: the scans of each tick

The guess about garbage collection was mostly wrong. With a profiler label for each callback, 85% of the time in callbacks
of over 4 ms was the 50 ms tick. It read every member up to four times, at several cache misses each.

| Cause | Share of that time | Fix |
|---|---|---|
| The beacon proof: two scans | 51% | One scan, in steps of 2,048 (`eventloop.Scanner`) |
| The size survey: one scan for each direction without large packets | 34% | A set of the members with a sign of a limit. The survey runs only if one is connected. |
| Maintenance: three scans | 6% | One in steps, and one that reads a single field |
| `promote`: the awaited senders in two more passes, and cold states | 21 ms, once | One pass, with prefetches: 14 to 15 ms on the same busy cores |
| The last step of a load applied the whole log | 12 to 16 ms, once | Steps |

A proof need not list the senders of one instant. It takes its terms and its set of members at the start, and each entry is at least that recent.
`VisitInSteps` does not suit it: 40 steps behind a busy loop's input could delay a proof until the beacons lapse. A `Scanner` has
five, and the next tick finishes an unfinished scan. Sections of up to 2,048 members take one step, as before.

| Longest callback in ms, three runs on an idle 32-core machine | "After" above | Now |
|---|---|---|
| Fill; the same on a used cluster | 15 to 29; 18 to 51 | 11 to 15; **20 to 26** |
| Idle | 6 to 9 | 1.2 to 1.7 |
| Loss of a gateway | 8 to 12 | 4 to 10 |
| Every member resumes | 14 to 22 | 8 to 18 |
| Appointment of a standby | 17 to 30 | 5 to 17 |
| Takeover | 22 to 25 | 11 to 15 |
| Drain | 16 to 25 | 11 to 17 |
| Report after a loss of the store | 12 to 16 | 3 to 7 |
| Recovery from the store | 12 to 20 | 15, 15 and **29** |
| Every member times out | 11 to 34 | 10 to 12 |
| End | 6 to 9 | 11 to 13 |
| Any operation, at a gateway | 15 to 23 | 19 to **30** |

The middle column was not measured again on that machine. **The bound is still missed in three rows.** One run on busy cores collected
garbage only between callbacks, and counted thread CPU time. Those rows then took 12, 15 and 7 ms, so their maxima are probably
assists for the heap that all processes and clients share here. In that run, which had call records, `promote` took 18 and 22 ms.

## What stays linear

Only `sfu.max_participants` bounds these.

- `promote`, at 1 to 2 µs a member for eight allocations. Steps would put other work ahead of the command that restarts the media, and would
  show a room with some of its members to every input. A standby that builds those objects in advance was not tried.
- The growth of the log's slice, which copies it whole. Chunks would end that.
- A standby's roster snapshot, which `GetCopy` and `NewSnapshot` each copy.
- The size survey while a client is limited, and the scans that only a suspected partition starts.
- The JSON of the roster for a join, and a gateway's copy of it for each `joined`; a broadcast; the close of a room.
