# Packages scheduler and detector, and three clock types

**Problem.** The worker pool and the failure detection lived in `control`, read `Node`'s fields, and could be tested only
in a whole cluster. Several `check*` functions returned a boolean and also sent probes. Three clocks shared one Go type.

**Choice.** `scheduler` takes two counts and a clock. `detector` takes observations and returns verdicts. Each `check*`
function became a step that probes and a predicate that changes nothing. `control` lost 2,006 lines and gained 492 of glue.
The two packages have about 2,250 lines, so the control plane as a whole grew by about 750: exported types need comments,
and observations need structs.

**Rejected.**
- Returning all of a watch's verdicts as a slice. A takeover sends messages, so their order among the next room's probes
  would change, and runs could no longer be compared. `OwnerWatch.Advance` yields one verdict at a time.
- Returning probes as values, for the same reason. They go through `wire.Network` and `detector.Probes`.
- `WallTime` for `Header.WriteTime` and `LogTime`. Both advance with the writer's loop clock, so they stay `Time`.

**Proof of no change.** A temporary patch hashed the time, order and target of every message and worker command of each
node, and its content except for deliveries, payloads and `Attached`. The digests were equal for `faults.yaml` and
`gray-failures.yaml` at scale 0.15, 84 search schedules, 26 simulator tests of media faults and partitions, and all but two
of `control`'s 515 tests. Those two restore a backup, and their digests differ between two runs of one binary.

**What the types revealed.** No mix-up in the servers. Two conversions are deliberate: the wall clock starts a new room's
`LogTime`, and `Change.Time` stands in for the `LogTime` of an earlier format. One test compared a takeover's wall time with
the loop's clock, which was harmless at offset 0. The types cannot tell two hosts' loop clocks apart: the scan compares
`Header.WriteTime` with its own clock, only to decide when to look for an orphan's owner.
