# A run passed without its faults or its participants

**Found by** independent testers (models), in `sim` and `load`.

**How it showed.** Each of these printed "PASS: every promise held" and exited 0:

- a fault whose time is after the scenario's end;
- faults after a `---` line, since only the first YAML document was read;
- a fault whose target selects no process, which the summary also listed as injected;
- a `--duration` that ends before the first join;
- 71 of 194 participants never admitted, none of them refused for capacity.

**Cause.** The five promises speak of admitted members and of faults that happened. The only check of the workload was that at least one join had been answered.

**Fix.** A second document, and a fault that the file's own duration excludes, are errors before the run. `report/validity.go` makes a run invalid if it has no
participant, if a fault never had a target, or if a participant was left out without a cause. Other gaps are listed, and counted on the PASS line.

**Rejected.** Refusing every fault that `--duration` cuts off would break documented commands whose result is true. So would failing a repeated fault
that finds its targets still down, or any unadmitted participant: one may arrive in the last second, or during a store outage that the scenario asks for.

**Cost.** A scenario file with a fault at or after its `duration` needs an edit.

**Tests.** `TestVerdictCoversMissingParticipantsAndFaults` has a failing and a passing case for each rule. `TestSimDoesNotPassWithoutItsFaults` runs the command.
