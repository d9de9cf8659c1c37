package recording

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// One rule makes the gaps of a track: each moment is in its file, or its sender's node has proven that there was nothing
// to record, or it is listed. The roster and the node's pauses only name a gap's reason. See journal/recording-gaps.md.

const (
	// proofTolerance is how far the times of a node's reports may differ from those of the frames.
	proofTolerance = 50 * time.Millisecond
	// maxProofDelay is the longest that the proof of a silence takes without a fault. It also covers the distance between
	// a source's true start or end and the roster's.
	maxProofDelay = time.Second
	// minLossDuration is that of the shortest packet. A shorter remainder of a revocation is an error of its times.
	minLossDuration = 10 * time.Millisecond
)

// coverage is what is known of each moment of one source.
type coverage struct {
	// written is in the file. quiet has been proven silent or idle, except for lost and the losses of edges.
	written, quiet, lost periodSet
	edges                silenceEdges
	// reasons names the gaps from each of its ascending times on. The first time is the source's start.
	reasons []reasonChange
}

type reasonChange struct {
	time time.Duration
	// reason is empty while media is expected.
	reason GapReason
}

func (c *coverage) setReason(now time.Duration, reason GapReason) {
	if last := c.reasons[len(c.reasons)-1]; reason != last.reason {
		c.reasons = append(c.reasons, reasonChange{max(now, last.time), reason})
	}
}

// markOn takes the time at which the sender's node has seen the source come on. The roster shows that later, by
// any time if the recorder's gateway or the store is down.
func (c *coverage) markOn(onTime time.Duration) {
	index := sort.Search(len(c.reasons), func(index int) bool { return c.reasons[index].time > onTime })
	if index == 0 {
		c.reasons[0].time = max(onTime, 0)
	} else if c.reasons[index-1].reason == GapOff {
		c.reasons = slices.Insert(c.reasons, index, reasonChange{time: onTime})
	}
}

func isSourceAbsent(reason GapReason) bool { return reason == GapOff || reason == GapLeft }

// splitByReason returns the parts of an unproven period.
func (c *coverage) splitByReason(unproven period) (parts []reasonChange) {
	index := sort.Search(len(c.reasons), func(index int) bool { return c.reasons[index].time > unproven.start }) - 1
	for ; index < len(c.reasons) && c.reasons[index].time < unproven.end; index++ {
		parts = append(parts, reasonChange{max(c.reasons[index].time, unproven.start), c.reasons[index].reason})
	}
	return parts
}

// findNextAbsence returns the first of parts in which the source is off or has left, or nil.
func findNextAbsence(parts []reasonChange) *reasonChange {
	if index := slices.IndexFunc(parts, func(part reasonChange) bool { return isSourceAbsent(part.reason) }); index >= 0 {
		return &parts[index]
	}
	return nil
}

// mayAwaitProof reports whether unproven is too recent for a proof of silence, and is not known to be lost.
func (c *coverage) mayAwaitProof(unproven period, now time.Duration) bool {
	return now-unproven.start < maxProofDelay && !c.lost.overlaps(unproven) && !c.edges.listLosses().overlaps(unproven)
}

// listGaps returns those until now in ascending order, and the periods of Track.Unproven. getReason names a period in
// which media was expected.
func (c *coverage) listGaps(now time.Duration, isVideo bool, getReason func(period) GapReason) (_ []Gap, edges []Period) {
	gaps, startTime := []Gap{}, c.reasons[0].time
	lost := slices.DeleteFunc(slices.Clone(c.lost.subtract(c.written)), func(lost period) bool { return lost.end-lost.start < minLossDuration })
	for _, unproven := range (periodSet{{startTime, now}}).subtract(c.written).subtract(c.quiet.subtract(lost).subtract(c.edges.listLosses())) {
		parts := append(c.splitByReason(unproven), reasonChange{time: unproven.end})
		// onTime is when the source has come on within the period, or is -1.
		onTime := time.Duration(-1)
		for index, part := range parts[:len(parts)-1] {
			next, absence := parts[index+1], findNextAbsence(parts[index+1:])
			switch isShort := next.time-part.time < maxProofDelay; {
			case part.reason == GapOff:
				onTime = next.time
			case onTime >= 0 && unproven.end-onTime < maxProofDelay && part.reason != GapLeft && part.reason != GapNoNotice:
				part.reason = GapOff
			case (part.reason == "" || part.reason == gapSenderPause) && absence != nil && absence.time-part.time < maxProofDelay:
				// The node notices the end of a source before the roster shows it.
				part.reason = absence.reason
			case part.reason != "":
			case isShort && len(parts) == 2 && (next.time == now || !isVideo && (part.time == startTime || c.mayAwaitProof(unproven, now))):
				// The proof is still on its way, or the member's session was still connecting.
				if edge := (Period{part.time.Milliseconds(), next.time.Milliseconds()}); edge.EndMillis > edge.StartMillis {
					edges = append(edges, edge)
				}
				continue
			default:
				part.reason = getReason(period{part.time, next.time})
			}
			gaps = addGap(gaps, part.time, next.time, part.reason)
		}
	}
	return gaps, edges
}

// maxGapDistance is the longest time between two gaps with one reason that are listed as one. It bounds their number.
const maxGapDistance = 500 * time.Millisecond

// addGap appends a gap, or extends the last one if that has the same reason.
func addGap(gaps []Gap, start, end time.Duration, reason GapReason) []Gap {
	added, maxDistance := Gap{StartMillis: start.Milliseconds(), EndMillis: end.Milliseconds(), Reason: reason}, maxGapDistance
	if isSourceAbsent(reason) || reason == GapNoSlot {
		// A composition hides the video in such a gap.
		maxDistance = 0
	}
	if last := len(gaps) - 1; last >= 0 && gaps[last].Reason == reason && added.StartMillis-gaps[last].EndMillis <= maxDistance.Milliseconds() {
		gaps[last].EndMillis = max(gaps[last].EndMillis, added.EndMillis)
	} else if added.EndMillis > added.StartMillis {
		gaps = append(gaps, added)
	}
	return gaps
}

// roomCoverage has the periods in which any source may be missing.
type roomCoverage struct {
	// reportTime is that of the latest packet of activity reports, and isTakenOver means that a later owner sends the next.
	reportTime  time.Duration
	isTakenOver bool
	periods     map[GapReason]*periodSet
}

// maxReportGap between two packets of activity reports, which a node sends every 100 ms, is no interruption.
const maxReportGap = 500 * time.Millisecond

func newRoomCoverage() roomCoverage {
	return roomCoverage{periods: map[GapReason]*periodSet{GapInterruption: {}, GapSpeakerLimit: {}, GapScreenAudioLimit: {}}}
}

func (c *roomCoverage) addReport(reportTime time.Duration) {
	if c.isTakenOver || reportTime-c.reportTime > maxReportGap {
		c.periods[GapInterruption].addPeriod(c.reportTime, reportTime)
	}
	c.reportTime, c.isTakenOver = max(c.reportTime, reportTime), false
}

// overlaps reports whether a period with reason is near unproven.
func (c *roomCoverage) overlaps(reason GapReason, unproven period) bool {
	return c.periods[reason].overlaps(unproven)
}

// listGaps returns those until now, ordered by their starts.
func (c *roomCoverage) listGaps(now time.Duration) []Gap {
	all := []Gap{}
	for reason, periods := range c.periods {
		var gaps []Gap
		for _, listed := range *periods {
			gaps = addGap(gaps, listed.start, min(listed.end, now), reason)
		}
		if reason == GapInterruption && now-c.reportTime > maxReportGap {
			gaps = addGap(gaps, c.reportTime, now, reason)
		}
		all = append(all, gaps...)
	}
	slices.SortFunc(all, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.StartMillis, b.StartMillis), cmp.Compare(a.Reason, b.Reason))
	})
	return all
}
