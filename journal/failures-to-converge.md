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
| 72031029 | The checker's error. The promotion was requested at 7.17 s, and the store had it as version 9 when every copy was destroyed at 8.15 s. The request got 404 at 12.4 s, which the checker took for proof that it had had no effect. |
| 400310068, 400310182, 400630014, 80400619, 400190014 | The checker's error. A viewer's join is visible to no client if its promotion precedes its `joined`, and the room was destroyed before the final read. In the first three, a dump of the store before the loss had the join, with the member's ID as its version, and then the promotion. The other two need commit a75a902f, and pass there with the correction. |
| 83400725 | The simulator's error. A throttled node forwarded a frame that was captured 17 ms after a removal's answer. The real worker runs pending restrictions before each datagram, and the simulated one ran them after its pass. At a75a902f the violation disappears if the real order applies only from the answer on, and stays if it applies only from 11 s on. |

All three kinds [are corrected](replaced-tests-destroyed-rooms.md).

## Leads that were no bug

- A cancelled join that is repeated after 11 minutes adds a member. The protocol keeps a cancellation for 10 minutes, and a client that has cancelled does not repeat its join.
- A keyed request with a room name of over 128 bytes stores nothing, which `repeated_refusal_test.go` checks.

## Members who vanish with a silent owner

Two changes let a standby take the room after 2.5 s of witnessed silence, although no client has answered it. Both were undone.

| Attempt | The marked tests | Cost |
|---|---|---|
| For every room | Pass | A partition between regions times members out, so `TestPartitionBetweenRegionsTimesNobodyOutForTenMinutes` fails. |
| Only within a region, and not for a spanning room | Pass | If a partition cuts off an owner with its gateway and clients, their running call loses its members after 34 s instead of 109 s. |

The standbys have the same inputs in both cases. So each second by which a vanished member goes sooner is one by which a partition drops a live call sooner, and that is the worse error. A gateway that keeps asking for an owner after its last client has closed has the same ambiguity, and was not tried.

## A leave behind the data budget

The attempt made Go's `Leave` wait `MaxEndDelay` for its echoes, and then send the leave with its resume token. It ran in the marked test's scenario, where four members each send 19 messages of 3,000 bytes into a budget of 10,000 bytes a second.

| | Time until the leave's answer | Messages that were unsent at the leave |
|---|---|---|
| Unchanged | 16.8 to 18.7 s | None |
| The attempt | 6.0 s, since the room waits another 3 s | 14 of 76, and 36 more had no echo |

It was undone. The test's limit of 5 s still fails, and the release documents that `Leave` waits until the messages are acknowledged. At that budget, a leave cannot be both prompt and complete. A caller already chooses with its context, whose end sends the leave at once.
