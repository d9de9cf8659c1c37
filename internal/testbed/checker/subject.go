package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// Definitions that the promises and the metrics share.
const (
	// JoinGracePeriod is the time after a join request that is not measured.
	JoinGracePeriod = 2 * time.Second
	// MediaDeadline is the longest time from capture to decode of on-time audio and camera video.
	MediaDeadline = 400 * time.Millisecond
	// MinMeasuredRate is the link rate below which time is reported apart.
	MinMeasuredRate = 300 * bwe.Kbps

	cameraStallThreshold = 200 * time.Millisecond
	screenLimit          = time.Second
	owedTilesLookback    = 3 * time.Second
)

// GetDeadline returns the longest time from capture to decode of an on-time frame.
func GetDeadline(source protocol.Source) time.Duration {
	if source == protocol.SourceScreen {
		return screenLimit
	}
	return MediaDeadline
}

// GetStallThreshold returns the longest gap between on-time frames that is not a stall.
func GetStallThreshold(source protocol.Source) time.Duration {
	if source == protocol.SourceScreen {
		return screenLimit
	}
	return cameraStallThreshold
}

// Subject joins a participant's plan to its record.
type Subject struct {
	*scenario.Participant
	Record *Record
	// Measured is when the participant is measured as a receiver. It is empty if it was never admitted.
	Measured Span
	// Sending is when its tiles and speech count at the other members.
	Sending Span
	// SlowDown and SlowUp hold the times at which a link direction is under MinMeasuredRate.
	SlowDown, SlowUp Spans
	// Roommates lists the room's recorded participants, this one included.
	Roommates []*Subject
	Tiles     []*TileView
	// Faults lists those of the run that apply to its room.
	Faults []*Fault

	// connected is the part of Measured since its first media session, outside which it has no media to resume.
	connected Span
	// excused holds the times at which its link stops the clock of promise 3.
	excused Spans
	// restrictions holds the calls of the server API that may affect it, in the order of their starts.
	restrictions []*APICall
	// isPresentAtEnd means that its call lasted until the end of the run.
	isPresentAtEnd bool
}

func newSubject(member *scenario.Participant, record *Record) *Subject {
	subject := &Subject{
		Participant: member, Record: record, Sending: Span{0, record.EndAt},
		SlowDown: findSlowSpans(member.Down.Rate, MinMeasuredRate), SlowUp: findSlowSpans(member.Up.Rate, MinMeasuredRate),
	}
	if cutoff, hasCutoff := member.FindCutoff(); hasCutoff {
		outage := Spans{{cutoff.At, cutoff.At + cutoff.RecoverAfter}}
		subject.SlowDown, subject.SlowUp = subject.SlowDown.Unite(outage), subject.SlowUp.Unite(outage)
	}
	if subject.IsAdmitted() {
		subject.Measured = Span{record.History.AdmissionRequestAt + JoinGracePeriod, record.EndAt}
	}
	if len(record.Paths) > 0 {
		subject.connected = subject.Measured.Intersect(Span{record.Paths[0].At, scenario.Forever})
	}
	subject.excused = subject.SlowDown.Unite(subject.SlowUp).
		Unite(FindHalvings(member.Down.Rate, halvingExcuse)).Unite(FindHalvings(member.Up.Rate, halvingExcuse))
	return subject
}

// IsAdmitted reports whether the participant's join was acknowledged.
func (s *Subject) IsAdmitted() bool { return s.Record.History.JoinAckAt != scenario.Forever }

// getWorkingTime returns for how long both directions of the link worked, from start until the end of the call.
func (s *Subject) getWorkingTime(start time.Duration) time.Duration {
	return Spans{{max(start, s.Record.History.JoinAckAt), s.Record.EndAt}}.Subtract(s.SlowDown).Subtract(s.SlowUp).GetDuration()
}

// GetOwedTiles returns how many tiles the downlink must carry at the given
// time, before the limit of the layout.
func (s *Subject) GetOwedTiles(at time.Duration) int {
	const tileRate, reservedRate = 100 * bwe.Kbps, 100 * bwe.Kbps
	rate := s.Down.Rate.GetMinRate(at-owedTilesLookback, at)
	return max(1, int((rate*7/10-reservedRate)/tileRate))
}

// getOthersSpeech returns when any other connected member spoke.
func (s *Subject) getOthersSpeech(window Span) Spans {
	var speech Spans
	for _, sender := range s.Roommates {
		if sender != s {
			speech = speech.Unite(sender.Record.Spoken.Clip(sender.connected.Intersect(window)))
		}
	}
	return speech
}

// Partition divides window at each instant where a link rate, the number of
// owed tiles or a tile's subscription or pause changes, and at the edges of extra.
func (s *Subject) Partition(window Span, extra ...Spans) []Span {
	instants := []time.Duration{window.Start, window.End}
	addInstants := func(candidates ...time.Duration) {
		for _, at := range candidates {
			if window.Contains(at) {
				instants = append(instants, at)
			}
		}
	}
	for _, step := range s.Down.Rate {
		addInstants(step.At, step.At+owedTilesLookback)
	}
	for _, tile := range s.Tiles {
		addInstants(tile.Sender.Sending.End)
		for _, step := range tile.Sender.Up.Rate {
			addInstants(step.At)
		}
		for _, step := range tile.Heights {
			addInstants(step.At)
		}
		for _, pause := range tile.Pauses {
			addInstants(pause.Start, pause.End)
		}
	}
	for _, spans := range extra {
		for _, span := range spans {
			addInstants(span.Start, span.End)
		}
	}
	slices.Sort(instants)
	instants = slices.Compact(instants)
	var segments []Span
	for index := 1; index < len(instants) && !window.IsEmpty(); index++ {
		segments = append(segments, Span{instants[index-1], instants[index]})
	}
	return segments
}

// TileView joins a recorded tile to its sender.
type TileView struct {
	*Tile
	Sender *Subject
	// Subscribed holds the times at which the tile was in the layout.
	Subscribed Spans
	// Paused holds those at which the client had been told that it is paused.
	Paused Spans
}

func newTileView(tile *Tile, sender *Subject) *TileView {
	view := &TileView{Tile: tile, Sender: sender}
	for index, step := range tile.Heights {
		if step.Value == 0 {
			continue
		}
		span := Span{step.At, scenario.Forever}
		if index+1 < len(tile.Heights) {
			span.End = tile.Heights[index+1].At
		}
		view.Subscribed.Add(span)
	}
	for _, pause := range tile.Pauses {
		view.Paused.Add(pause.Span)
	}
	return view
}

// IsShown reports whether the tile is in the layout and its sender has not left.
func (v *TileView) IsShown(at time.Duration) bool {
	return v.Sender.Sending.Contains(at) && v.Subscribed.Contains(at)
}

func findSlowSpans(schedule scenario.RateSchedule, minRate bwe.Bitrate) Spans {
	var spans Spans
	for index, step := range schedule {
		if step.Rate < minRate {
			spans.Add(Span{step.At, schedule.GetStepEnd(index)})
		}
	}
	return spans
}

// FindHalvings returns the duration that follows each step down to half of the previous rate or less.
func FindHalvings(schedule scenario.RateSchedule, duration time.Duration) Spans {
	var spans Spans
	for index := 1; index < len(schedule); index++ {
		if step := schedule[index]; 2*step.Rate <= schedule[index-1].Rate {
			spans.Add(Span{step.At, step.At + duration})
		}
	}
	return spans
}
