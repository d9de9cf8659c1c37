package report

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// maxJoinWait is the longest that a participant who is never admitted may wait in a valid run.
	maxJoinWait = 5 * time.Second
	// faultJoinDelay covers the election, takeover or reconnection by which one fault delays a join.
	faultJoinDelay = 5 * time.Second
	// outageJoinDelay covers the restoration of the store and a client's backoff after an outage.
	outageJoinDelay = 35 * time.Second
)

// listSkippedFaults describes the scenario's faults that did not run. The error names
// each action and target that was due, and never had a process or client to act on.
func listSkippedFaults(run *checker.Run, driver Driver) (skipped []string, err error) {
	skipped = []string{}
	var targetless, injected []string
	addSkipped := func(at time.Duration, name, cause string) {
		skipped = append(skipped, fmt.Sprintf("%s at %g s: %s", name, at.Round(time.Millisecond).Seconds(), cause))
	}
	addOccurrence := func(at time.Duration, name string, targetCount int) {
		if targetCount > 0 {
			injected = append(injected, name)
			return
		}
		targetless = append(targetless, name)
		addSkipped(at, name, "it had no target")
	}
	for _, fault := range run.Faults {
		addOccurrence(fault.At, fault.Action+" "+fault.Target, len(fault.Nodes))
	}
	for _, fault := range run.Plan.ClientFaults {
		addOccurrence(fault.At, fault.GetName(), fault.Count)
	}
	for _, fault := range run.Plan.Scenario.Faults {
		switch {
		case fault.At >= run.Plan.Duration:
			addSkipped(fault.At, fault.GetName(), "the run ended first")
		case driver.HasExistingCluster && fault.Target != scenario.TargetRandomClient:
			addSkipped(fault.At, fault.GetName(), "server faults are not injected into an existing cluster")
		}
	}
	targetless = slices.DeleteFunc(targetless, func(name string) bool { return slices.Contains(injected, name) })
	slices.Sort(targetless)
	for _, name := range slices.Compact(targetless) {
		err = errors.Join(err, fmt.Errorf("the run is invalid, because the fault %s never had a target", name))
	}
	return skipped, err
}

// AddUnmatchedFault records a --fault-at near whose faultTime no node stopped sending media. That is valid, since the failed node
// may have had no call, unless a takeover is unexplained: the run then had a failure for which promise 3 was not checked.
func (r *Report) AddUnmatchedFault(faultTime string) {
	r.SkippedFaults = append(r.SkippedFaults, fmt.Sprintf("--fault-at %s: no node stopped sending media", faultTime))
	if count := r.Failover.SpuriousTakeovers; count > 0 {
		r.validityError = errors.Join(r.validityError,
			fmt.Errorf("the run is invalid, because --fault-at %s matches no failure, and no fault explains %d takeovers", faultTime, count))
	}
}

// findJoinOutages returns the times at which the run's faults may keep a join from being admitted.
func findJoinOutages(run *checker.Run) (outages checker.Spans) {
	cluster := run.Plan.Scenario.Cluster
	for _, fault := range run.Faults {
		if len(fault.Nodes) == 0 {
			continue
		}
		outages.Add(checker.Span{Start: fault.At, End: fault.At + faultJoinDelay})
		if fault.RoomIndexes != nil {
			continue // An existing cluster's faults name no process.
		}
		for role, outageCount := range map[string]int{"store": cluster.GetStoreCount()/2 + 1, "gateway": cluster.Gateways, "sfu": cluster.SFUNodes} {
			if failedCount, recoverAt := countFailedProcesses(run.Faults, role, fault.At); failedCount >= outageCount {
				outages.Add(checker.Span{Start: fault.At, End: recoverAt + outageJoinDelay})
			}
		}
	}
	return outages
}

// countFailedProcesses counts the processes of role that have a fault at the given time, and returns when the last recovers.
func countFailedProcesses(faults []checker.Fault, role string, at time.Duration) (count int, recoverAt time.Duration) {
	names := map[string]bool{}
	for _, fault := range faults {
		for _, name := range fault.ListProcesses(role) {
			if fault.At <= at && at < fault.RecoverAt {
				names[name], recoverAt = true, max(recoverAt, fault.RecoverAt)
			}
		}
	}
	return len(names), recoverAt
}

// checkAdmission returns an error if a participant was left out for no cause that the scenario or the cluster's capacity explains.
// The promises cover only admitted members, so such a run would otherwise pass with a part of its load.
func checkAdmission(run *checker.Run, subjects []*checker.Subject) error {
	outages := findJoinOutages(run)
	unserved := slices.DeleteFunc(slices.Clone(subjects), func(subject *checker.Subject) bool {
		history := &subject.Record.History
		if subject.IsAdmitted() || history.WasRefusedForCapacity {
			return true
		}
		hasFailed := history.CloseError != "" && history.LeaveRequestAt == scenario.Forever
		wait := checker.Spans{{Start: subject.JoinAt, End: min(subject.Record.EndAt, run.Plan.Duration)}}
		return !hasFailed && wait.Subtract(subject.SlowDown).Subtract(subject.SlowUp).Subtract(outages).GetDuration() <= maxJoinWait
	})
	if len(unserved) == 0 {
		return nil
	}
	cause := "waited over " + maxJoinWait.String()
	if closeError := unserved[0].Record.History.CloseError; closeError != "" {
		cause = "got the error " + closeError
	}
	return fmt.Errorf("the run is invalid, because %d of %d participants were neither admitted nor refused for lack of capacity; %s %s",
		len(unserved), len(subjects), checker.DescribeParticipant(unserved[0].Participant), cause)
}

func checkParticipantCount(plan *scenario.Plan) error {
	if len(plan.Participants) == 0 {
		return fmt.Errorf("the run is invalid, because no participant joins within its duration of %s", plan.Duration)
	}
	return nil
}
