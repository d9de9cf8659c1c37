# A node ignored the limits of its container

**Found by** an independent reviewer (a model), reading the code.

**How it showed.** With a limit of one CPU, a node started two workers and admitted 900 participants. For 4 s after a takeover or a burst of joins, nothing bounded its heap.

**Cause.** Go rounds a CPU limit up, and to at least 2. `gctuner.Pause` turns the collector off, and no memory limit was set.

**Fix.** The default of `sfu.workers` is the CPU limit rounded down, read by `automaxprocs`. `GOMAXPROCS` keeps the runtime's value, so that the control loop does not wait for a worker's time slice.
`automemlimit` sets the runtime's memory limit to 90% of the container's, and the runtime collects there even during a pause.

**Cost.** Two dependencies. A container with a fractional limit or one CPU has one worker fewer.

**Test.** `TestNodeFitsTheLimitsOfItsContainer`, with imitated cgroup files in a mount namespace.
