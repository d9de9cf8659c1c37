# A short slow period excuses any wait for the first packet (open)

**Found by** an independent tester (a model).

**How it showed.** A link was under 300 kbps for 100 ms, and the first packet took 27 s. `load --url` passed in 2 of 2 runs, and in 0 of 2 without the slow period.

**Cause.** `findUncheckedOutage` skips a wait that overlaps a slow period, instead of subtracting that period.

No fix was tried, and no test shows it.
