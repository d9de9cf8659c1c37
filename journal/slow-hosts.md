# Tests on a slow host

**Problem.** A CI host was 3 to 4 times slower than the development machine, and three tests failed there that had measured its speed.
[The browser tests](replaced-tests-browser.md) have their own entry. This one is about the Go tests.

**Method.** The race and process stages ran with `GOMAXPROCS=10` on three busy cores. That is harsher than that host: the process stage took 526 s against 265.

| Test | Cause | Change |
|---|---|---|
| `TestDiskThatHangsAfterStartOfRecoveryDoesNotKeepOthersWaiting` | It allowed 6 s for a recovery. With 20 copies on two cores, all 20 recovered, after 7 to 21 s; the log shows slow starts of etcd and no wait for the hung member. | It waits for the condition, for up to the package's minute. With `isBlockingRecovery` returning false, it still fails: the bug is a wait without end. |
| `TestRollingRestartUnderLoadKeepsEveryPromise`, and the tests that use `runReportCommand` | No violation and no rejoin, but `load` called the run invalid, since its generator lagged 70 ms at p99. | That one cause is accepted. Every promise, every other cause of an invalid run, and the tests' own assertions still apply. A slower generator now shows only in benchmarks. |
| `TestLoadCarriesSmokeScenarioThroughCrash` | The only failure of the stage when half of its processes were paused every 150 ms, for up to 150 ms: good links had 45% quality, with a generator 142 ms late at p99. | Quality is required of a valid run only. |
| That test, the rolling restart, and `TestRoomThatSpansNodesSurvivesACrash` | With pauses of up to 250 ms, in one of two runs: one to four rejoins, and a room that opened no section. All passed with pauses of up to 50 ms, in a valid run. | No rejoin and a second section are required of a valid run only. This is **an easing** on such a host. The same run also rewound a tile by 33 ms, which is a violation and is not excused. |
| `TestLoadEmulatesRegions`, `TestWipedMemberRejoinsWhileWritesContinue`, `TestStoreSurvivesRandomFaults` | All three failed in one minute in which an `fdatasync` took 8.8 s and the store answered no write within its 500 ms. | None. No real-time test can pass then. |

## A crash of the race detector

The race stage once ended in a segmentation fault in `etcdstore`'s backlog tests, and then in 5 of 6 reruns. A `synctest` bubble of Go 1.26 has one race context for all its timers,
and a channel timer that is already due runs on the receiving goroutine's thread, so several threads used that context at once (`maybeRunChan` in the runtime's `time.go`).
`sleepUnlessCancelled` made such timers for a delay of 0. It now uses a context's timeout.
