package uplink

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

const (
	// lossMemoryPackets is the number of packets over which omittedLoss averages.
	lossMemoryPackets = 500
	// A gap of over maxRandomGap packets is an overflow of the link's queue, which FEC cannot repair.
	maxRandomGap = 6
	// From minOmittedLoss and minOmittedLossRTT, retransmissions alone stall a source without temporal layers.
	minOmittedLoss    = 0.01
	minOmittedLossRTT = 100 * time.Millisecond
	// repairFactor is the FEC packets for each packet that is expected to be lost. More takes bitrate from the layers.
	repairFactor = 10
	// repairMemoryFrames is the number of frames over which videoLayer.repairRatio averages.
	repairMemoryFrames = 8
	// payloadShare is the part of a full packet that is not headers.
	payloadShare = 0.93
)

// omittedLoss measures the random loss that a steering node omits from its feedback. Each lost packet leaves a gap
// between two consecutive feedback packets.
type omittedLoss struct {
	rate          float64
	lastSequence  int64
	feedbackCount uint8
}

// addFeedback takes the results of the feedback packet numbered feedbackCount.
func (l *omittedLoss) addFeedback(feedbackCount uint8, results []bwe.PacketResult) {
	lostCount := results[0].Sequence - l.lastSequence - 1
	if feedbackCount == l.feedbackCount+1 && lostCount >= 0 && lostCount <= maxRandomGap {
		packetCount := min(lostCount+int64(len(results)), lossMemoryPackets)
		l.rate += (float64(lostCount) - l.rate*float64(packetCount)) / lossMemoryPackets
	}
	l.feedbackCount, l.lastSequence = feedbackCount, max(l.lastSequence, results[len(results)-1].Sequence)
}

// isSteered reports whether a node limits the Sender. Until then, its feedback can also omit packets that have arrived.
func (s *Sender) isSteered() bool { return s.receiverLimit != 0 && s.receiverLimit < bwe.MaxEstimate/2 }

// pollMinRepairCount returns the FEC packets that a frame of mediaCount packets needs even if the node reports no loss.
// The node reports loss only while FEC fits beside the layers. Without temporal layers, each frame would
// otherwise wait for the retransmissions of all earlier ones.
func (s *Sender) pollMinRepairCount(stream *stream, mediaCount int) (repairCount int) {
	source, lossRate := stream.source, s.omittedLoss.rate
	if lossRate >= minOmittedLoss && s.rtt >= minOmittedLossRTT && s.isSteered() && !source.hasTemporalLayers() && source != &s.fallback {
		repairCount = min(int(math.Ceil(float64(mediaCount)*lossRate*repairFactor)), mediaCount)
	}
	layer := &source.layers[stream.rid]
	layer.repairRatio += (float64(repairCount)/float64(max(mediaCount, 1)) - layer.repairRatio) / repairMemoryFrames
	return repairCount
}

// getProtectedScale returns the share of their budgets at which the source's layers fit the uplink together with that
// FEC. spare is the bitrate that the budgets leave, and remainingSpare the part that this FEC leaves.
func (v *videoSource) getProtectedScale(spare bwe.Bitrate) (scale float64, remainingSpare bwe.Bitrate) {
	var media, repair bwe.Bitrate
	for index := range v.layers {
		if layer := &v.layers[index]; layer.isActive {
			budgeted, _ := v.getBitrateRange(index)
			media, repair = media+budgeted, repair+budgeted.Scale(layer.repairRatio)
		}
	}
	if repair == 0 || v.hasTemporalLayers() || !v.isPublished {
		return 1, spare
	}
	return min(float64(max((media+spare).Scale(payloadShare), media))/float64(media+repair), 1), max(spare-repair, 0)
}
