# Undoing the easings

## Problem

Tests had been loosened after they failed, without a change of the product (K52 to K64 in [known-bugs.md](known-bugs.md)). In the browser tests, 50 ms of late timers excused a gap of any length, and the page's own stalls counted.

## What measures a stall

| Option | Verdict |
|---|---|
| Late timers in the pages | Removed. The product can cause them. |
| Late timers in the test's process alone | Rejected without a run. The scheduler favours a thread that sleeps, so it can be on time while a browser starves. |
| **The kernel's counters: `/proc/pressure/cpu` and stolen time, and a late sample for a paused machine** | Chosen. They are averages over the busy cores, so a stall of one core counts only in part. On a saturated host they approach the whole interval, and the limits then check little. |

## Replaced tests

| Test | Before | Now |
|---|---|---|
| Every browser takeover (K52) | Any gap passed after 50 ms of stalls. 500 ms excused a failed takeover, a second peer connection, and `media-unreachable`. | The gap less the measured stall within it keeps the limit. The others always fail. |
| A needless rejoin in a browser | Excused by 50 ms of stalls | The stall adds to the gap that must precede it. A loss of signalling in the burst test always fails. |
| A second takeover in `call-records.test.js` | Any number, after 500 ms of stalls in the whole call | One for each second that had 300 ms |
| Rejoin requests (K53) | Counted in timer ticks from the last packet | Real time from the fault, less the stall |
| Process tests with `load` (K54) | A late generator excused an invalid run, any rejoin, low quality and a missing section. | Only if the kernel also reports 50 ms of stalls within 250 ms. A new session always fails. This is a condition and no subtraction, since those are counts. |
| `search --regions` (K57) | 32 s to recover | 12 s. One of 400 new schedules then failed. |
| `hasUnwitnessedRollback` (K59) | Any rollback of one disk, and an end of each process at any time | Every disk is lost, and each process is absent during the rollback and restarts after it. |
| `hasSpread` (K59) | Any later fault of one gateway skipped the check for revivals. | Only faults of every gateway do. `TestRevivalInADestroyedRoom` has both cases. |
| Promise 4 in the search | Each node alone | Also all nodes together. `load` cannot do that, since it sees arrival times. |

An independent tester (a model) read these changes, and found them **weaker** on a busy machine. The counters cover all of its cores. At 25% pressure a gap of 1.3 s passes, and so does any needless rejoin, where the old check needed late timers. The count of ticks for a rejoin request held on any host; `test/web/rejoin-deadline.test.js` still holds it in virtual time. In the burst test a `reconnecting` now also passes after a gap in the media. In the gateway failure of `recovery.test.js`, the required frame became a gap of at most 1 s. `CHECK_SPEED_GOALS=1` subtracts nothing.

The strict forms of `rejoin`, `call`, `second-failure` and `recovery` each passed 20 of 20 runs on three cores that simulations shared for half of the time, at a machine load of 20 to 90. One gap needed the subtraction: 1,370 ms, with 795 ms of stalls.

## Marked tests that passed (K64)

A marked Go test that passes now fails. Eleven marked cases passed on their own seed. On other seeds:

| Case | Result | Change |
|---|---|---|
| Four open findings of the search | They fail again within 12 seeds. | Each open finding runs on up to 60 seeds. |
| `second-rejoin-late-on-lossy-link`, `tile-paused-beside-screen-in-partition` | Their failure shows on none of 60 and 30 seeds. The first was a second rejoin, which [no longer restarts ICE](harmless-rejoins.md). We did not find out what fixed the second. | Ordinary regression tests |
| Two owners' bitrate | 160 seeds pass. The search's new check found 111% in another schedule. | That schedule is the marked test. |
| A size limit on every node | One of 12 seeds fails. | 24 seeds |
| A camera whose downlink is out | The video now lasts about 19 s, not 6, since the client keeps its session. | A test of 15 s on 8 seeds, and a marked one of 25 s |
| Layer switches of fallback clients | 2.5 to 2.7 a minute on four other seeds, against the limit of 3 | Unmarked. We did not find out which change lowered it from 3.1. |

## K56, K58 and K60 to K62

| Easing | Now |
|---|---|
| K56: three tests use clients without the fallback stream | Each has its strict form. The layer switches pass with the default client. Its 50 keyframes a minute and its needless move are expected failures. The first marker also hid stalled tiles and unanswered requests, which now have an ordinary test; 20 seeds pass. |
| K58: the simulated operator acts within a second | It still acts, so that the run after the wait is checked. The search reports that as a failure of its own kind, `operator`. One past finding needs it, and `TestClusterRecoversWithoutAnOperator` is its strict form. |
| K58: watches retry within 2.4 s | Kept. [The real client](promise-3-causes.md) took at most 2.2 s, so the 10 s were wrong. No test in CI measures that. |
| K58: media continues while a control loop lags | Kept, and [extended](replaced-tests-easings.md). `TestMediaContinuesWhileTheControlLoopIsBehind` checks it on the real workers. |
| K60: a fallback picture ends the video gap | `TestSharpStreamKeepsTheVideoDeadline` gives the sharp stream the same 3 s on good links, after six kinds of fault; 40 seeds pass. After a brief collapse it takes 3.1 to 3.2 s, which is an expected failure. **The checker is unchanged:** on a weak link the fallback stream is the intended picture. So is the headline's definition. |
| K61: a partition between regions may cost 1 s | `TestPartitionBetweenRegionsInterruptsNoCall` is the strict form, and an expected failure. |
| K61: `experiments/regions.test.js` is outside CI | **It still is,** since it takes over a minute. It passed 10 of 10 runs on four cores, with audio gaps of 0.58 to 1.31 s and video gaps of up to 1.8 s. `TestCallBetweenTwoRegionsKeepsItsSessionsThroughTheLossOfEachInTurn` has its faults and limits in virtual time; 40 seeds pass. |
| K62: four relaxations of the black-box checker | A second reader (a model) found each to be as narrow as its cause. 8e450baf changed only tests and documents. The 404 had a test. The failed recording and the webhook after a loss of everything now have one each, which fails without that cause. |
