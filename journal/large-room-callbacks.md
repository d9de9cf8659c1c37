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

## What stays linear

Only `sfu.max_participants` bounds these.

- `promote`, at 1 to 2 µs a member. Steps would put other work ahead of the command that restarts the media, and would
  show a room with some of its members to every input.
- The beacon proof, which must list the senders of one instant, and the other scans of a node's sessions.
- The JSON of the roster for a join, a broadcast, and the close of a room.
