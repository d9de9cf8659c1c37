# Baseline

Tag `baseline` is commit abcd70d49014019b4d07b8bfe013d22bacc59941, the first with real calls on a cluster through a node crash.
Later versions are measured against it.

`steadycall load scenarios/smoke.yaml`, one run on a 32-core AMD EPYC that was heavily loaded by other work:

| Figure | Value |
|---|---|
| Violations, rejoins | 0, 0 |
| Quality, good and weak links | 73.4%, 52.9% |
| Mean stall, good and weak links | 2.7%, 6.6% |
| Mean audio loss | 0.77% |
| Failover gap, longest of 12 receivers | Audio 328 ms, video 765 ms |
| New standby | 931 ms |
| Cost at this idle load | 26.8 µs a packet, 3.3 MB a participant |

The browser tests pass at this commit. Gaps from the fault to playout, measured a few commits earlier:

| Call | SIGKILL, audio / video | SIGSTOP of the next owner |
|---|---|---|
| Three Chromium | 158 to 199 / 366 to 381 ms | 309 to 346 / 506 to 510 ms |
| Firefox and Chromium | 69 to 111 / 129 to 161 ms | 281 to 327 / 401 to 470 ms |

`.ci/run` does not pass at this commit. It has two lint findings, a failing test of field case 6, and a test of the drain metrics
that failed under load. None concerns the first milestone, and later commits fix them.
