package checker

import (
	"slices"
	"time"
)

// tombstoneDelay is how long the cluster may take to spread the proof of a removal or end beyond the room's holders.
const tombstoneDelay = time.Second

// checkRevivals checks that no member of a destroyed room returns after an enforced removal or end that had time to
// spread. While one is pending, a holder that lacks it may not have been dropped, and so has no tombstone.
func checkRevivals(run *Run, roommates []*Subject, reads []FinalRoster, final *FinalRoster, verdict *Verdict) {
	if final != nil {
		reads = append(slices.Clip(reads), *final)
	}
	for _, subject := range roommates {
		for _, call := range subject.restrictions {
			if !call.endsMembership() || !call.IsConfirmed() || !call.isStoredFor(subject) || !run.hasSpread(call) {
				continue
			}
			if problem := findStaleRead(subject, call, reads); problem != "" {
				verdict.add(PromiseRestrictions, DescribeParticipant(subject.Participant), call.End, "after %s, %s", call, problem)
				break
			}
		}
	}
}

// hasSpread reports whether the gateways had time to learn of call, and one kept that knowledge until the end of the run.
func (r *Run) hasSpread(call *APICall) bool {
	outlastsStart := func(fault Fault) bool { return fault.RecoverAt > call.Start }
	return r.countProcesses("gateway", outlastsStart) < r.Plan.Scenario.Cluster.Gateways &&
		!slices.ContainsFunc(r.Faults, func(fault Fault) bool {
			return outlastsStart(fault) && fault.At < call.End+tombstoneDelay && (fault.At >= call.Start || len(fault.StoreMembers) > 0)
		})
}
