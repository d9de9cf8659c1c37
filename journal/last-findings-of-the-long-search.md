# The long search's findings on standbys and rejoins

**Problem.** A search over all options on commit 3cf6584c reported rooms without full protection, late rejoins, a missing message and a wrong member count. Each minimized schedule was replayed on a9a5e903, and those that did not converge also for 60 s. [Another entry](failures-to-converge.md) has the missing echoes.

## Rooms without full protection

No rule was changed. Of 23 such schedules, 21 have regions. The five whose logs were read end in the middle of a planned move or a standby's replacement, 15 to 25 s after the last fault. In runs of 150 s, their last change was at 31 to 38 s. At 60 s, none of the 21 reported a lack of protection first. The other two are overloaded by messages, and one of those shows the cascade below.

## Late rejoins

All eight that were traced lose every disk of the store, and four nodes or all three, at one instant. The rejoin needs a new owner, and so the open generation. Times are in seconds.

| Seed | Store restarts | Loss noticed | Generation opens | Cause |
|---|---|---|---|---|
| 400190025 | 5.6 | 13.3 | 13.4 | The store waits for a member that is absent until 11.3. |
| 400270002 | 10.7 | 12.8 | 20.3 | A node that must report is cut off until 20.1. |
| 400500025 | 7.4 | 9.4 | 13.0 | The same, until 12.9 |
| 400260071 | 8.2 | 10.5 | 13.5 | The same, until 11.3 |
| 400310094 | 9.9 | 12.1 | 15.3 | The same, until 11.5. It passes on a9a5e903. |
| 400300061 | 10.7 | 12.9 | 15.6 | Every process is reachable, in three regions. |
| 400300033 | 11.3 | 13.7 | 17.0 | The same |
| 400300018 | 11.1 | 13.5 | 18.2 | The same, and one node's report takes over 3 s. |

The last three are the open `rejoin-waits-after-*-in-regions.yaml`. By the code, the wait is a sequence of store transactions across regions: tombstones, registry, copies, messages, report, and the end of unproven rooms. Their order keeps a removed member from returning, so it was not changed. Of 13 later findings, 11 also lose every disk, and the other two pass on a9a5e903.

## Others

| Seed | Result |
|---|---|
| 400310020, "never received" | The message arrives at 32.5 s, 15 s after its commit. Eight senders exceed the receiver's link. With 1,000 bytes for 3,000, six seeds pass. |
| 400490022, 2 members for 0 | Their `Leave` waits for the data budget, and the room is empty at 39 s. Without that budget, four seeds pass. |
| 400570042, 202 for ever | [A bug](bugs/outdated-standby-blocks-claim.md), which is fixed |
| 400510075, roster | Fixed separately. After a loss of the store, a viewer's leave commits with the new owner's claim. The viewer got a provisional `joined` that still listed itself, and the acknowledgement of its leave at the same instant. |
| 400540066 | Open, see below |

## A cascade under a backlog of messages

Six members send 3,000 bytes every 200 ms, more than their links carry, on nodes with 0.2 cores of a small virtual machine. After a planned move, the room is taken over every 2.5 s until the run ends, and no further message is delivered. With 0.3 cores or 1,000 bytes, that seed has no takeover. Six other seeds have only the planned move at 0.2 cores, and five of them have 5 to 7 takeovers at 0.1.

The probable cause is that every client repeats its pending messages to each new owner, which stalls for longer than its standbys wait. That was not measured. A longer timeout would delay real takeovers, and pacing the repetitions would change every resume, so neither was tried. `TestBacklogOfMessagesOnSlowNodesCausesNoCascadeOfTakeovers` is marked.

## The whole search

It ran 784 seeds for each of the 64 combinations of options, fixed beforehand. Bit 0 to 5 of a combination's number are `--audience`, `--extended`, `--limited-cpu`, `--regions`, `--requests` and `--spread`.

| Kind | 24,402 at 3cf6584c | 25,774 at 85284d27 | Replayed on later code |
|---|---|---|---|
| Promise 3 | 93 | 129 | None had a single fault, and 184 wipe or roll back the store. Only the eight above are traced. |
| Promise 4 | 17 | 21 | 21 of 27 still fail: by 110 to 117% with one fault, and up to 132% with several. |
| Convergence | 276 | 403 | Only samples are traced. |
| Operator | 6 | 8 | Not replayed |
| Roster | 5 | 12 | One was a bug. 15 pass since the checker's correction or later fixes. In 400470472, both clients agree on the version that the checker refuses, so it is probably the checker's error. |
| Restrictions | 0 | 2 | Both were the simulator's order of commands: they fail before 2eed4bbe and pass with it. |
| Messages | 3 | 7 | Five still fail. Four have messages of 3,000 bytes on slow nodes, like 400310020. In 400300616 the member gets a gap although the checker finds a copy; that is **open**. |
| Panic | 0 | 1 | [Fixed](bugs/store-reply-after-last-replica-panics.md) |
