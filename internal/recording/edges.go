package recording

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/activity"
)

// recentChecksumCount covers the audio from a packet until the first report that names it.
const recentChecksumCount = 512

// silenceEdges finds the audio packets that are missing within proofTolerance of a proven silence. Times alone cannot,
// since that tolerance exceeds a packet.
type silenceEdges struct {
	// recentChecksums is a ring of those of the latest of packetCount packets.
	recentChecksums []uint32
	packetCount     int
	// packets has the ones that reports have named, by checksum. A received one has an empty period.
	packets map[uint32]period
	// silences are the proven periods without their tolerance, and skips the times of skipped sequence numbers.
	silences, skips periodSet
}

func (e *silenceEdges) addPacket(data []byte) {
	checksum := activity.ComputeChecksum(data)
	if len(e.recentChecksums) < recentChecksumCount {
		e.recentChecksums = append(e.recentChecksums, 0)
	}
	e.recentChecksums[e.packetCount%recentChecksumCount] = checksum
	e.packetCount++
	if _, isNamed := e.packets[checksum]; isNamed {
		e.packets[checksum] = period{}
	}
}

// addSilence takes reported, whose times on the recording's clock are those of proven.
func (e *silenceEdges) addSilence(proven period, reported activity.Period) {
	e.silences.addPeriod(proven.start, proven.end)
	e.expectPacket(reported.PreviousChecksum, period{proven.start - proofTolerance, proven.start + maxAudioError})
	e.expectPacket(reported.NextChecksum, period{proven.end - maxAudioError, proven.end + proofTolerance})
}

func (e *silenceEdges) expectPacket(checksum uint32, edge period) {
	if _, isNamed := e.packets[checksum]; isNamed || checksum == 0 {
		return
	}
	if e.packets == nil {
		e.packets = map[uint32]period{}
	}
	if slices.Contains(e.recentChecksums, checksum) {
		edge = period{}
	}
	e.packets[checksum] = edge
}

// listLosses returns the periods to which no proof's tolerance applies.
func (e *silenceEdges) listLosses() (losses periodSet) {
	for _, skip := range e.skips {
		if !e.silences.overlaps(skip) {
			losses.addPeriod(skip.start, skip.end)
		}
	}
	for _, edge := range e.packets {
		losses.addPeriod(edge.start, edge.end)
	}
	return losses
}
