# Browser tests on a slow host

## Problem

Two browser tests failed on a host where the stage took 588 s against 206, and gaps after a SIGKILL were 550 to 1,000 ms against 70 to 280. The log had no assertion text.
Three files at once on six busy cores, about a quarter of whose time was stolen, gave the same durations (637 s), and 9 of 46 top-level tests failed.

| Cause | Tests |
|---|---|
| A gap of 1,118 to 3,970 ms against the limit of 1,000 | Both second failures, `recovery`, `status-page`, `transports` |
| A request that is due after 900 ms against the same limit. It took 974 ms in that run, and 1,067 in a later one. | Silent tabs |
| A rejoin, a new session or a change of gateway that a starved page makes for good reason | `meeting`, `rejoin`, `sdk` (burst), `recovery` |
| A node that has stalled for 150 ms opens no section, so the second member took section 0. Repeating the browser's join failed 12 times in a row: the browsers cause such stalls. | `sections` |
| By reading: a token that expires while the page loads; a second kill that can precede the first takeover; track IDs as evidence of a change of slot, which a merged tile does not give | `recovery`, `second-failure`, `sdk` |

None was a fault of the product. We infer the two original failures from the first two rows.

## Options

| Option | Verdict |
|---|---|
| Higher limits, or retries | Rejected. No limit is safe on every host, and a higher one checks nothing on a fast one. |
| Limits only with `CHECK_SPEED_GOALS` | Rejected alone: a takeover that fails and is repaired by a rejoin would pass everywhere. |
| Subtract the measured stalls from the gap | Not built. A node lengthens its timeouts after a stall, so a gap can grow by more than the stall. |
| **Withhold the offers and rejoin requests during a takeover** | Chosen. Media that returns then has come by the takeover. |
| **Keep each limit, unless late timers show a stall** | Chosen. A quiet host enforces what it did before. A stall that the product causes in the page also counts as the host's. |
| **Count the rejoin's delay in timers of the watchdog's own worker** | Chosen. Without stalls, 750 ms of timers took 836 ms, so that check alone allows about 10% more than the old one. |

[replaced-tests-browser.md](replaced-tests-browser.md#for-a-slow-host) lists each assertion. A wait that times out now reports the page's events and tiles, or the nodes' rooms and logs.

## Cost

| Change | Gain alone, on a busy machine |
|---|---|
| Chromium preloads no popups of the address bar | 6.4 to 1.9 s of CPU for a browser with two pages |
| One store member, except where the store fails | Three idle members used 0.4 cores. |
| Files in `/dev/shm` | No wait for a disk; not measured. The start of three store members takes 2 to 3 s more of CPU. |
| Firefox starts no spare content processes | Not measured |

## Results

Three files run at once on six cores. A process with a high priority takes a share of each core, and all of them for 50 to 400 ms every few seconds.

| Code | Share taken | Duration | Failed top-level tests |
|---|---|---|---|
| Before | None, but the machine's own host stole about a quarter | 637 s | 9 of 46 |
| After | None; only the pauses | 204 s | 0 of 47 |
| After | 30% | 461 s | 0 of 48; a 49th lacked an npm package in that checkout |
| After, without the last change to `sections` | 45% | About 1,200 s | 4 of 47: `sections`, and three waits for an upper layer |

The two tests of the original failure passed in each of these runs after the change, and in two more at 35%.

**Open.** The waits for the 360p layer in `call`, `codecs` and `meeting` time out if the cores stay saturated for 120 s. Those tests then take over ten times their usual time. We did not find out whether the sender or the node holds the layer back.

Two mutations test the checks. With the watchdog's timeout at 1,400 ms, the silent tabs fail. With an SDK that never applies a standby's offer, the takeover at first passed, because
the lookback of 6 s included 553 ms of stalls from the joins. That check now looks back 2 s, and fails on quiet cores. On cores that stall, the mutation still passes after the 15 s, although no run above needed that excuse.

`test/web` needed no change. It also passes when the real clock runs 100 times as fast and jumps by up to 400 ms (without `package` and `rejoin-deadline`, which read no real clock).
