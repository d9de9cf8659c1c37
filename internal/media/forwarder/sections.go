package forwarder

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// discoveryPeriod is how long a new owner may take to learn of the sections that its room already had.
const discoveryPeriod = 3 * time.Second

// usualUplinkDelay is the age of arriving speech that a client's margin covers. A section's term ends with its input,
// when older speech may still have been on its way, so it counts as having ended that much earlier.
const usualUplinkDelay = 80 * time.Millisecond

// Section is another section of the room.
type Section struct {
	Index int
	// Epoch is that of its latest known owner, or 0.
	Epoch profile.Epoch
	// HasSenders means that media is expected from it. The failure of any other section is not noticed here.
	HasSenders bool
}

func (s Section) mayHaveSenders() bool { return s.HasSenders || s.Epoch == 0 }

// SectionReport summarizes a section's input, so that the cost of open microphones does not grow with the room.
type SectionReport struct {
	// InputTime is when the latest packet arrived from any client.
	InputTime eventloop.Time `cbor:"1,keyasint,omitempty"`
	// SilenceTime is until when every sender without video has been heard to be silent, or 0.
	SilenceTime eventloop.Time `cbor:"2,keyasint,omitempty"`
	// HeardTime is until when every such sender has been heard, unless its own link is out.
	HeardTime eventloop.Time `cbor:"3,keyasint,omitempty"`
	// DepartureTime is that of beacon.Proof.
	DepartureTime eventloop.Time `cbor:"4,keyasint,omitempty"`
}

// IsListedAcrossSections reports whether other sections know a sender by its ID, and not through a SectionReport.
func IsListedAcrossSections(publishing protocol.Publishing) bool {
	return publishing.Camera || publishing.Screen
}

// sectionEvidence is what a partition has heard from another section. Its times are on this node's clock.
type sectionEvidence struct {
	Section
	// term is the period in which one owner has received packets. Its End is 0 while the section is opening.
	term                   beacon.Term
	silenceTime, heardTime eventloop.Time
}

func (s *sectionEvidence) isInTerm() bool { return s.mayHaveSenders() && s.term.End != 0 }

// sectionList holds the room's other sections, in index order.
type sectionList []sectionEvidence

func (l sectionList) findSection(index int) *sectionEvidence {
	compareIndex := func(section sectionEvidence, index int) int { return cmp.Compare(section.Index, index) }
	position, isFound := slices.BinarySearchFunc(l, index, compareIndex)
	if !isFound {
		return nil
	}
	return &l[position]
}

// setSections keeps the evidence of the sections that remain. A change of owner starts a new term.
// With isNewOwner, an added section counts as failed unless it reports soon. Any other may still be opening.
func (l *sectionList) setSections(now eventloop.Time, sections []Section, isNewOwner bool) {
	updated := make(sectionList, len(sections))
	for position, section := range sections {
		if previous := l.findSection(section.Index); previous != nil && previous.term.End != 0 {
			updated[position] = *previous
			if previous.Epoch != section.Epoch {
				updated[position].term.Start = now
			}
		} else if isNewOwner {
			updated[position].term.End = now
		}
		updated[position].Section = section
	}
	*l = updated
}

// handleReport ignores a replaced owner, which reports until it learns of the takeover.
func (l sectionList) handleReport(peer *relayPeer, report *SectionReport) {
	section := l.findSection(peer.id.Section)
	if section == nil || section.Epoch != peer.id.Epoch {
		return
	}
	inputTime := report.InputTime.AddIfSet(peer.clockOffset)
	// The first report follows no failure.
	section.term.End = cmp.Or(section.term.End, inputTime)
	section.term.Extend(inputTime, maxInputGap)
	section.term.Start = max(section.term.Start, report.DepartureTime.AddIfSet(peer.clockOffset))
	section.silenceTime = report.SilenceTime.AddIfSet(peer.clockOffset)
	section.heardTime = report.HeardTime.AddIfSet(peer.clockOffset)
}

// getTerm returns the period in which no section with senders has failed.
func (l sectionList) getTerm() beacon.Term {
	term := beacon.Term{End: eventloop.Never}
	for _, section := range l {
		if section.isInTerm() {
			term = term.Intersect(section.term)
		}
	}
	return term
}

func (l sectionList) getHeardTime(now eventloop.Time) eventloop.Time {
	heardTime := now
	for _, section := range l {
		if section.isInTerm() {
			heardTime = min(heardTime, section.heardTime)
		}
	}
	return heardTime
}

// updateSectionsTerm omits a failure of another section once every sender's media reaches this partition again.
// A receiver that still lacks a picture then lacks it because of its own link.
func (e *roomEvidence) updateSectionsTerm() {
	e.sectionsTerm = e.sections.getTerm()
	if end := &e.sectionsTerm.End; *end != eventloop.Never {
		*end = min(*end, max(e.microphonesTime.Add(usualUplinkDelay), end.Add(-beacon.MaxSpeechError)))
	}
	startTime := e.sectionsTerm.Start
	isVideoMissing := func(sender beacon.Sender) bool {
		camera := e.room.egress.FindTrack(protocol.Track{MemberID: sender.MemberID, Source: protocol.SourceCamera})
		return sender.Publishing.Camera && camera != nil && camera.GetFrameTime() < startTime ||
			sender.Publishing.Screen && e.GetInputTime(sender.MemberID) < startTime
	}
	if startTime > e.recoveredTime && e.microphonesTime >= startTime &&
		!slices.ContainsFunc(e.proof.Senders, isVideoMissing) {
		e.recoveredTime = startTime
	}
	if startTime <= e.recoveredTime {
		e.sectionsTerm.Start = 0
	}
}

// getSilenceTime is 0 until every section has reported, since any may have a sender that is unknown here.
func (l sectionList) getSilenceTime(now eventloop.Time) eventloop.Time {
	silenceTime := now
	for _, section := range l {
		silenceTime = min(silenceTime, section.silenceTime)
	}
	return silenceTime
}

// isSenderMissing reports whether a sender has not been heard since termStart, or since its section failed.
func (s *sectionEvidence) isSenderMissing(now, termStart eventloop.Time) bool {
	if failureTime := s.term.End.Add(maxInputGap); failureTime < now {
		termStart = max(termStart, failureTime)
	}
	return s.mayHaveSenders() && s.heardTime < termStart && now.Sub(termStart) < maxMissingTime
}

// isRemoteSenderMissing is Participant.isSenderMissing for the senders that other sections summarize.
func (e *roomEvidence) isRemoteSenderMissing(now, termStart eventloop.Time, isNewSession bool) bool {
	return slices.ContainsFunc(e.sections, func(section sectionEvidence) bool {
		isInherited := cmp.Or(section.Epoch, e.room.config.Epoch) > 1
		return (isInherited || !isNewSession) && section.isSenderMissing(now, termStart)
	})
}

// newSectionReport summarizes this section for the others. It returns nil until the senders are known.
func (e *roomEvidence) newSectionReport(now eventloop.Time) *SectionReport {
	if e.proof.Ownership == nil {
		return nil
	}
	report := &SectionReport{
		InputTime: now, SilenceTime: min(now, e.proof.Roster.End), HeardTime: now, DepartureTime: e.proof.DepartureTime,
	}
	if len(e.room.participants) > 0 {
		report.InputTime = max(e.room.engine.egress.InputTime, e.inputTerm.End)
	}
	for _, sender := range e.proof.Senders {
		if !sender.Publishing.HasAudio() || IsListedAcrossSections(sender.Publishing) {
			continue
		}
		input := e.getInput(sender.MemberID)
		report.SilenceTime = min(report.SilenceTime, input.getSilenceTime())
		if !sender.HasOwnOutage {
			report.HeardTime = min(report.HeardTime, input.Time)
		}
	}
	return report
}
