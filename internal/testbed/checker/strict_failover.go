package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// maxRejoinGap is how long a rejoin may take to restore media, once a healthy node and gateway are reachable.
	maxRejoinGap = 5 * time.Second
	// startupPeriod is how long a process counts as failed after its fault has been undone.
	startupPeriod = time.Second
)

// CheckStrictFailover checks promise 3 for the subjects of verdict, in three respects more strictly than Check: a rejoin counts
// from its request and not if it is cancelled, it must restore media within maxRejoinGap, and a paused tile's picture ends no gap.
func (r *Run) CheckStrictFailover(verdict *Verdict) *Findings {
	findings := &Findings{}
	for _, failover := range verdict.Failovers {
		subject, fault := newStrictSubject(failover.Subject), failover.Fault
		_, err := evaluateFailover(subject, fault, excuseLink)
		if err = cmp.Or(err, r.checkRejoinGap(subject, fault)); err != nil {
			findings.add(PromiseFailover, DescribeParticipant(subject.Participant), fault.At,
				"after %s, %v; rejoins: %s", fault.Action, err, describeRejoins(failover.Subject.Record.Rejoins))
		}
	}
	return findings
}

// newStrictSubject returns a copy of subject with only the rejoins and pictures that the strict reading accepts.
func newStrictSubject(subject *Subject) *Subject {
	strict, record := *subject, *subject.Record
	strict.Record, record.Rejoins = &record, nil
	for _, rejoin := range subject.Record.Rejoins {
		if rejoin.RequestAt != 0 && !rejoin.IsCancelled {
			rejoin.At = rejoin.RequestAt
			record.Rejoins = append(record.Rejoins, rejoin)
		}
	}
	strict.ignoresPausedPictures = true
	strict.Roommates = slices.Clone(subject.Roommates)
	strict.Roommates[slices.Index(strict.Roommates, subject)] = &strict
	return &strict
}

// checkRejoinGap applies maxRejoinGap to the time in which at most one process has failed. The
// records do not show whether a healthy node and gateway are reachable while several have.
func (r *Run) checkRejoinGap(subject *Subject, fault *Fault) error {
	_, requestAt := subject.findRejoins(fault.At)
	if requestAt == scenario.Forever {
		return nil
	}
	var outages, failed Spans
	start := max(requestAt, fault.At)
	audio, video := findAudioRecovery(subject, fault.At, excuseLink), findVideoRecovery(subject, fault.At, excuseLink)
	missing := audio.clock.Unite(video.clock)
	for _, other := range r.Faults {
		span := Span{other.At, min(other.RecoverAt, scenario.Forever-startupPeriod) + startupPeriod}
		if len(other.Nodes) > 1 || min(r.Plan.Scenario.Cluster.SFUNodes, r.Plan.Scenario.Cluster.Gateways) < 2 {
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
		return fmt.Errorf("media was missing for %s after the rejoin at %s, over the limit of %s", formatTime(elapsed), formatTime(requestAt), maxRejoinGap)
	}
	return nil
}

func describeRejoins(rejoins []Rejoin) string {
	var descriptions []string
	for _, rejoin := range rejoins {
		description := fmt.Sprintf("%s at %s, requested at %s", rejoin.Cause, formatTime(rejoin.At), formatTime(cmp.Or(rejoin.RequestAt, scenario.Forever)))
		if rejoin.IsCancelled {
			description += ", cancelled at " + formatTime(rejoin.CancelledAt)
		}
		descriptions = append(descriptions, description)
	}
	return fmt.Sprintf("%q", descriptions)
}
