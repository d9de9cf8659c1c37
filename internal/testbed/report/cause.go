package report

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/protocol"
)

// Cause is the most likely reason for a stall or for lost audio. It is inferred
// from the records, and affects no metric.
type Cause string

// The causes. The package comment lists the evidence for each.
const (
	CauseFailover         Cause = "failover"
	CauseLateJoin         Cause = "late join"
	CauseDistance         Cause = "distance"
	CauseTileStart        Cause = "tile start"
	CauseSpeechStart      Cause = "speech start"
	CauseUplinkLoss       Cause = "uplink: loss"
	CauseUplinkCollapse   Cause = "uplink: rate collapse"
	CauseUplinkKeyframe   Cause = "uplink: keyframe wait"
	CauseUplinkLayerOff   Cause = "uplink: layer stopped"
	CauseDownlinkLoss     Cause = "downlink: loss"
	CauseDownlinkQueue    Cause = "downlink: collapse, sent"
	CauseDownlinkCollapse Cause = "downlink: collapse, withheld"
	CauseDownlinkKeyframe Cause = "downlink: keyframe wait"
	CauseDownlinkResume   Cause = "downlink: resume from pause"
	CauseDownlinkPaused   Cause = "downlink: paused below owed"
	CauseWithheld         Cause = "node: withheld or late"
)

// Thresholds of the attribution.
const (
	// A link is congested if it delays packets by congestionDelay, or halved within collapseLength.
	congestionDelay = 120 * time.Millisecond
	collapseLength  = time.Second
	// Impairments that begin from checker.MediaDeadline before a fault to failoverLength after it belong to it.
	failoverLength    = 1500 * time.Millisecond
	speechStartLength = 100 * time.Millisecond
	// A path whose propagation takes maxPathDelay leaves too little of the deadline for a frame's transmission.
	maxPathDelay = checker.MediaDeadline * 9 / 10
	// maxWitnesses bounds the roommates that are consulted about one impairment.
	maxWitnesses = 30
)

// attribution assigns a cause to part of a receiver's stall or audio loss.
type attribution struct {
	checker.Span
	cause  Cause
	sender *checker.Subject
	// tile is nil for audio.
	tile *checker.TileView
	// seconds is what it adds to the figure's numerator.
	seconds float64
}

// causeFinder attributes the impairments of one receiver.
type causeFinder struct {
	*measurement
	sampleInterval time.Duration
	// outages holds the times at which an impairment of a participant begins because of a fault.
	outages  map[*checker.Subject]checker.Spans
	halvings checker.Spans
}

func (m *measurement) findCauses(sampleInterval time.Duration, outages map[*checker.Subject]checker.Spans) {
	finder := causeFinder{m, sampleInterval, outages, checker.FindHalvings(m.Down.Rate, collapseLength)}
	for _, stall := range m.video.stalls {
		offset := getPlayoutOffset(stall.tile)
		captured := checker.Spans{stall.Span}.Shift(-offset)
		for index, parts := range []checker.Spans{captured.Subtract(stall.tile.Forwarded), stall.tile.Forwarded.Intersect(captured)} {
			for _, part := range parts {
				m.stallCauses = append(m.stallCauses, attribution{
					Span: checker.Span{Start: part.Start + offset, End: part.End + offset}, cause: finder.explainStall(&stall, part, index == 1),
					sender: stall.tile.Sender, tile: stall.tile, seconds: stall.weight * part.GetDuration().Seconds(),
				})
			}
		}
	}
	for position, lost := range m.lostAudio {
		sender := m.Roommates[position]
		if len(lost) == 0 {
			continue
		}
		forwarded := m.Record.FindVoice(sender.Index).Forwarded
		for index, parts := range []checker.Spans{lost.Subtract(forwarded), forwarded.Intersect(lost)} {
			for _, part := range parts {
				m.addAudioLoss(sender, part, finder.explainAudioLoss(sender, part, index == 1))
			}
		}
	}
}

// addAudioLoss limits CauseSpeechStart to the start of the turn.
func (m *measurement) addAudioLoss(sender *checker.Subject, part checker.Span, cause Cause) {
	turn, _ := sender.Record.Spoken.Find(part.Start)
	if end := turn.Start + speechStartLength; cause == CauseSpeechStart && part.End > end {
		m.addAudioLoss(sender, checker.Span{Start: part.Start, End: end}, cause)
		part.Start, cause = end, CauseWithheld
	}
	m.lossCauses = append(m.lossCauses, attribution{part, cause, sender, nil, part.GetDuration().Seconds()})
}

// findFailoverSpans returns the times around a fault and a later move, and the silences of the nodes during the fault.
func findFailoverSpans(failover checker.Failover) (spans checker.Spans) {
	fault, record := failover.Fault, failover.Subject.Record
	spans.Add(checker.Span{Start: fault.At - checker.MediaDeadline, End: fault.At + failoverLength})
	silences := slices.Clone(record.Silences)
	if record.EndAt-record.LastPacketAt > checker.MaxSilence {
		silences = append(silences, checker.Span{Start: record.LastPacketAt, End: record.EndAt})
	}
	for _, path := range record.Paths {
		if path.At == failover.MovedAt || path.PreviousAt <= fault.At && fault.At < path.At {
			silences = append(silences, checker.Span{Start: min(path.PreviousAt, path.At-failoverLength/2), End: path.At})
		}
	}
	for _, silence := range silences {
		if silence.End > fault.At && silence.Start <= min(fault.RecoverAt+checker.Aftermath, failover.MovedAt) {
			spans.Add(checker.Span{Start: max(fault.At, silence.Start) - checker.MediaDeadline, End: silence.End + failoverLength/2})
		}
	}
	return spans
}

// explainStall attributes the frames captured in part, which entered the link in time if wasForwarded.
func (f *causeFinder) explainStall(stall *stall, part checker.Span, wasForwarded bool) Cause {
	tile, offset := stall.tile, getPlayoutOffset(stall.tile)
	// The cause is sought from the start of the gap, so that its recovery is attributed alike.
	gap := checker.Span{Start: stall.gap.Start - offset, End: part.End}
	subscription, _ := tile.Subscribed.Find(stall.Start)
	var pauseReason protocol.PauseReason
	for _, pause := range tile.Pauses {
		if pause.Start <= stall.Start && pause.End > stall.gap.Start {
			pauseReason = pause.Reason
		}
	}
	isPausedByDownlink := pauseReason != "" && pauseReason != protocol.PauseSender
	switch {
	case stall.isPaused && isPausedByDownlink:
		return CauseDownlinkPaused
	case f.isFailover(tile.Sender, gap.Start):
		return CauseFailover
	case isPausedByDownlink:
		return CauseDownlinkResume
	case f.isTooDistant(tile.Sender):
		return CauseDistance
	case stall.gap.Start == subscription.Start:
		return CauseTileStart
	case wasForwarded && f.isDownlinkCongested(gap):
		return CauseDownlinkQueue
	case wasForwarded:
		return CauseDownlinkLoss
	}

	layer := checker.GetStepValue(tile.Layers, gap.Start)
	_, endsWithKeyframe := slices.BinarySearch(tile.Keyframes, stall.gap.End-offset)
	hasWitness := f.hasWitness(func(witness *checker.Subject) bool {
		return slices.ContainsFunc(witness.Tiles, func(other *checker.TileView) bool {
			return other.Sender == tile.Sender && other.Source == tile.Source &&
				other.Forwarded.Contains(getMidpoint(part)) && checker.GetStepValue(other.Layers, part.Start) == layer
		})
	})
	isUplinkSuspect := !hasWitness && (tile.Sender.Up.Loss > 0 || pauseReason == protocol.PauseSender)
	switch {
	case !hasWitness && f.isUplinkCongested(tile.Sender, gap):
		return CauseUplinkCollapse
	case !hasWitness && f.hasLayerStopped(tile, layer, gap):
		return CauseUplinkLayerOff
	case f.isDownlinkCongested(gap):
		return CauseDownlinkCollapse
	case isUplinkSuspect && endsWithKeyframe:
		return CauseUplinkKeyframe
	case isUplinkSuspect:
		return CauseUplinkLoss
	case endsWithKeyframe:
		return CauseDownlinkKeyframe
	default:
		return CauseWithheld
	}
}

func (f *causeFinder) explainAudioLoss(sender *checker.Subject, part checker.Span, wasForwarded bool) Cause {
	switch {
	case isJoining(f.Subject, part.Start) || isJoining(sender, part.Start):
		return CauseLateJoin
	case f.isFailover(sender, part.Start):
		return CauseFailover
	case f.isTooDistant(sender):
		return CauseDistance
	case wasForwarded && f.isDownlinkCongested(part):
		return CauseDownlinkQueue
	case wasForwarded:
		return CauseDownlinkLoss
	}
	hasWitness := f.hasWitness(func(witness *checker.Subject) bool {
		return witness.Record.FindVoice(sender.Index).Forwarded.Contains(getMidpoint(part))
	})
	turn, _ := sender.Record.Spoken.Find(part.Start)
	switch {
	case !hasWitness && f.isUplinkCongested(sender, part):
		return CauseUplinkCollapse
	case !hasWitness && sender.Up.Loss > 0:
		return CauseUplinkLoss
	case f.isDownlinkCongested(part):
		return CauseDownlinkCollapse
	case part.Start < turn.Start+speechStartLength:
		return CauseSpeechStart
	default:
		return CauseWithheld
	}
}

// isJoining reports whether no node had yet sent the participant any media or feedback.
func isJoining(subject *checker.Subject, at time.Duration) bool {
	_, hasPath := subject.FindPath(at)
	return !hasPath
}

func (f *causeFinder) isTooDistant(sender *checker.Subject) bool {
	return sender.Up.Delay+f.Down.Delay >= maxPathDelay
}

func (f *causeFinder) isFailover(sender *checker.Subject, startAt time.Duration) bool {
	return f.outages[f.Subject].Contains(startAt) || f.outages[sender].Contains(startAt)
}

// hasWitness reports whether the node forwarded the same media to another receiver in time.
func (f *causeFinder) hasWitness(wasForwarded func(witness *checker.Subject) bool) bool {
	return slices.ContainsFunc(f.Roommates[:min(len(f.Roommates), maxWitnesses)], func(witness *checker.Subject) bool {
		return witness != f.Subject && wasForwarded(witness)
	})
}

// getSamples returns the samples of subject that overlap span.
func getSamples(subject *checker.Subject, span checker.Span, interval time.Duration) []checker.Sample {
	all := subject.Record.Samples
	first := min(len(all), int(max(0, span.Start)/interval))
	return all[first:max(first, min(len(all), int((span.End-1)/interval)+1))]
}

func (f *causeFinder) isDownlinkCongested(captured checker.Span) bool {
	transit := checker.Span{Start: captured.Start, End: captured.End + checker.MediaDeadline/2}
	return len(f.halvings.Clip(transit)) > 0 || slices.ContainsFunc(getSamples(f.Subject, transit, f.sampleInterval), func(sample checker.Sample) bool {
		return int64(sample.QueueDelayMillis) >= congestionDelay.Milliseconds()
	})
}

func (f *causeFinder) isUplinkCongested(sender *checker.Subject, captured checker.Span) bool {
	return slices.ContainsFunc(getSamples(sender, captured, f.sampleInterval), func(sample checker.Sample) bool {
		return int64(sample.Uplink.QueueDelayMillis)+int64(sample.Uplink.PacerDelayMillis) >= congestionDelay.Milliseconds()
	})
}

func (f *causeFinder) hasLayerStopped(tile *checker.TileView, layer int, captured checker.Span) bool {
	captured.End += f.sampleInterval
	return slices.ContainsFunc(getSamples(tile.Sender, captured, f.sampleInterval), func(sample checker.Sample) bool {
		layers := sample.Uplink.CameraLayers
		if tile.Source == protocol.SourceScreen {
			layers = sample.Uplink.ScreenLayers
		}
		return layers>>layer&1 == 0
	})
}

func getMidpoint(span checker.Span) time.Duration { return span.Start + span.GetDuration()/2 }
