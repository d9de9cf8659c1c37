package checker

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// maxRejoinGap is how long a rejoin may take to restore media, once a healthy node and gateway are reachable.
	maxRejoinGap = 5 * time.Second
	// startupPeriod is how long a process counts as failed after its fault has been undone.
	startupPeriod = time.Second
)

// findRejoinTime returns the start of the rejoin that answers a failure at the given time, or scenario.Forever.
// That is the first on which the client acted at once, and that was still unanswered then or was answered again later.
func (s *Subject) findRejoinTime(at time.Duration) time.Duration {
	for _, rejoin := range s.Record.Rejoins {
		if rejoin.isActedOn() && (rejoin.OfferAt >= at || rejoin.EndAt == scenario.Forever) {
			return rejoin.At
		}
	}
	return scenario.Forever
}

// hasHitSoleProcess reports whether fault hit the only node or the only gateway of a cluster that the run has started.
func (r *Run) hasHitSoleProcess(fault *Fault) bool {
	cluster := r.Plan.Scenario.Cluster
	return cluster.SFUNodes == 1 && len(fault.ListProcesses("sfu")) > 0 || cluster.Gateways == 1 && len(fault.ListProcesses("gateway")) > 0
}

// checkRejoinGap applies maxRejoinGap to the time in which at most one process has failed. The
// records do not show whether a healthy node and gateway are reachable while several have.
func (r *Run) checkRejoinGap(subject *Subject, fault *Fault, excuse senderExcuse) error {
	rejoinAt := subject.findRejoinTime(fault.At)
	if rejoinAt == scenario.Forever {
		return nil
	}
	var outages, failed Spans
	start := max(rejoinAt, fault.At)
	audio, video := findAudioRecovery(subject, fault.At, excuse), findVideoRecovery(subject, fault.At, excuse)
	missing := audio.clock.Unite(video.clock)
	for _, other := range subject.Faults {
		span := Span{other.At, min(other.RecoverAt, scenario.Forever-startupPeriod) + startupPeriod}
		if len(other.Nodes) > 1 || r.hasHitSoleProcess(other) {
			outages.Add(span)
		}
		outages = outages.Unite(failed.Clip(span))
		failed.Add(span)
		// A further fault has its own deadline.
		if other.At > start {
			missing = missing.Clip(Span{0, other.At})
		}
	}
	if elapsed := missing.Clip(Span{start, scenario.Forever}).Subtract(outages).GetDuration(); elapsed > maxRejoinGap {
		return fmt.Errorf("media was missing for %s after the rejoin at %s, over the limit of %s; audio resumed at %s and video at %s; %s",
			formatTime(elapsed), formatTime(rejoinAt), maxRejoinGap, formatTime(audio.resumeAt), formatTime(video.resumeAt), video.detail)
	}
	return nil
}
