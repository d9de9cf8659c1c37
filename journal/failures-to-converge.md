# The search's failures to converge

**Problem.** Of 2,560 schedules over all options, 38 had not converged, and nobody knew whether they hid lost data.

**Method.** About 5,000 fresh schedules ran, at 0.73 core-seconds each with their minimization. All but 384 had `--requests`, and none of those 384 failed to converge. In about 3,600, three schedules of four had their large messages cut from 3,000 to 400 bytes, so that a backlog could not mask another cause. 55 of the failures ran again for 90 s instead of 33, with each member's echoes and deliveries counted over time.

| Cause | Share | Evidence |
|---|---|---|
| The workload exceeds a link or the data budget | Over half | Four senders of 3,000 bytes every 200 ms offer 480 kbps. Beside a camera, a link of 700 kbps gave the messages about 250 kbps. Five minimized schedules that were read needed no server fault. In those that were plotted, every member received messages throughout. A longer run either drains the backlog, or it grows until the log's minute causes a gap. A `Leave` behind the budget belongs here. So, probably, do the earlier leads of missing echoes and receipts. |
| The last instant falls into a planned move or a standby's replacement | Most others | Rooms return to their region, or leave a node that is short of CPU, 10 to 20 s after a fault. The logs that were read had such a change in the last 6 s. Three of the 55 longer runs also ended unprotected, each beside a growing backlog. |
| A lossy client resumes every 1 to 4 s | A few | Its echoes are 5 to 8 s late, and arrive. |

No traced one lost a message or had a wrong roster. Seed 83400599 of the reduced variant with `--requests --audience --extended --limited-cpu --spread` was not traced. It lacks a member at 33 s, after a wipe during two partitions, and converges in the longer run.

**Decision.** The checker is unchanged. Excusing a backlog that advances, or a move in progress, would also excuse a log that drains too slowly and a room that never stops moving. So 1 to 2% of the schedules with `--requests` still report `convergence`.

## Violations in the same runs

| Seed | Result |
|---|---|
| 71027005 | [A bug](bugs/delayed-claim-supersedes-room.md), which is fixed |
| 400510075 | [A bug](bugs/former-member-gets-snapshot.md), which is fixed |
| 72031029 | The checker's error. A promotion took effect, every copy of its room was destroyed, and the request then got 404. The checker drops a 404 that began before the member's `joined`. |
| 80400619, 400190014, 400310068 | Probably the checker's error. A viewer's join is visible to nobody if its promotion follows at once, and every copy of the room was destroyed before the final read could show it. |
| 83400725 | Probably the simulator's error. A throttled node forwarded a frame that was captured 17 ms after a removal's answer. The real worker runs pending restrictions before each datagram, and the simulated one gets them as timers. That was read, not tested. |

These three kinds are not corrected.

## Leads that were no bug

- A cancelled join that is repeated after 11 minutes adds a member. The protocol keeps a cancellation for 10 minutes, and a client that has cancelled does not repeat its join.
- A keyed request with a room name of over 128 bytes stores nothing, which `repeated_refusal_test.go` checks.

## Members who vanish with a silent owner

A gateway could keep asking for an owner after its last client has closed. That was rejected without a trial: a client that resumes on the owner's side of a partition looks the same, and the claim would time out a running call.
