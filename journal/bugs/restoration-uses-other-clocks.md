# A restoration compared two hosts' clocks

**Found by** an independent tester (a model), from the code, and then on real processes: a clock 60 s ahead made joins wait 59 s, and one behind ends the wait for silent nodes at once.

**Cause.** A gateway subtracted the time at which another process had noticed the loss. The age of a half-restored header and of a copy were computed likewise.

**Fix.** Each is measured on the process's own clock. A half-restored room counts as abandoned when its header has not changed for 2 s.

**Cost.** A gateway that learns of a loss late waits its own 30 s, unless another ends the restoration.

**Test.** `TestRestorationWaitIgnoresOtherClocks`.
