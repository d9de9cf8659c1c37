package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// An outage is over maxSilence without a packet from any node or without the others' speech, or a rejoin of over
	// maxRejoinDuration. These are limits of promise 3.
	maxSilence        = checker.MaxSilence
	maxRejoinDuration = 5 * time.Second
)

// checkOutages returns an error if a call on an existing cluster had an outage that no promise covers.
// Promise 3 covers only recorded faults, and promise 5 only a longer silence at the end, so such a run would otherwise pass.
func checkOutages(run *checker.Run, subjects []*checker.Subject) error {
	var descriptions []string
	// A participant's node is unknown until its first packet, so the Aftermath of every fault excuses that wait.
	var aftermaths checker.Spans
	for _, fault := range run.Faults {
		aftermaths.Add(checker.Span{Start: fault.At, End: fault.At + checker.Aftermath})
	}
	for _, subject := range subjects {
		if outage, isFound := findUncheckedOutage(subject, aftermaths); isFound {
			descriptions = append(descriptions, fmt.Sprintf("%s from %.1f to %.1f s", checker.DescribeParticipant(subject.Participant), outage.Start.Seconds(), outage.End.Seconds()))
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	return fmt.Errorf("the run is invalid, because %d of %d participants had no media for over %s or a rejoin of over %s, at its end or without a --fault-at; %s",
		len(descriptions), len(subjects), maxSilence, maxRejoinDuration, descriptions[0])
}

// findUncheckedOutage returns an outage on a working link that no fault explains, or that lasts until the run ends.
func findUncheckedOutage(subject *checker.Subject, aftermaths checker.Spans) (outage checker.Span, isFound bool) {
	record := subject.Record
	wait := getFirstPacketWait(subject)
	if (checker.Spans{wait}).Subtract(aftermaths).Subtract(findSlowPeriods(subject)).GetDuration() > maxRejoinDuration {
		return wait, true
	}
	for _, outage := range append(listOutages(record), subject.ListSpeechOutages()...) {
		path, hasPath := subject.FindPath(outage.Start)
		isUnresolved := outage.End == record.EndAt && record.History.LeaveRequestAt == scenario.Forever
		if hasPath && !hasSlowLink(subject, outage) && (isUnresolved || !isExplained(subject, checker.Path{At: outage.Start, Address: path.Address}, outage.End)) {
			return outage, true
		}
	}
	return checker.Span{}, false
}

// getFirstPacketWait returns the span from the admission of a participant with media until its first packet or its end.
// It includes the ICE and DTLS handshakes, as a rejoin does.
func getFirstPacketWait(subject *checker.Subject) checker.Span {
	switch record := subject.Record; {
	case !subject.IsAdmitted() || subject.Room.IsSignallingOnly:
	case record.LastPacketAt == 0:
		return checker.Span{Start: record.History.JoinAckAt, End: record.EndAt}
	case len(record.Paths) > 0:
		return checker.Span{Start: record.History.JoinAckAt, End: min(record.Paths[0].At, record.EndAt)}
	}
	return checker.Span{}
}

// hasSlowLink includes maxSilence before outage, because a rejoin can start just after the slow period that has caused it.
func hasSlowLink(subject *checker.Subject, outage checker.Span) bool {
	return subject.SlowDown.Unite(subject.SlowUp).Clip(checker.Span{Start: outage.Start - maxSilence, End: outage.End}).GetDuration() > 0
}

// findSlowPeriods returns when the subject's link was slow, and the maxSilence after that, in which a handshake retries.
func findSlowPeriods(subject *checker.Subject) (periods checker.Spans) {
	for _, slow := range subject.SlowDown.Unite(subject.SlowUp) {
		periods.Add(checker.Span{Start: slow.Start, End: slow.End + maxSilence})
	}
	return periods
}

func listOutages(record *checker.Record) []checker.Span {
	outages := []checker.Span{{Start: record.LastPacketAt, End: record.EndAt}}
	for index := 1; index < len(record.Paths); index++ {
		outages = append(outages, checker.Span{Start: record.Paths[index].PreviousAt, End: min(record.Paths[index].At, record.EndAt)})
	}
	for _, silence := range record.Silences {
		outages = append(outages, checker.Span{Start: silence.Start, End: min(silence.End, record.EndAt)})
	}
	outages = slices.DeleteFunc(outages, func(silence checker.Span) bool { return silence.GetDuration() <= maxSilence })
	for _, rejoin := range record.Rejoins {
		if span := (checker.Span{Start: rejoin.At, End: min(rejoin.EndAt, record.EndAt)}); span.GetDuration() > maxRejoinDuration {
			outages = append(outages, span)
		}
	}
	return outages
}
