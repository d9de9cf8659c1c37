package bwe

import (
	"math"
	"time"
)

const (
	// policedGapRate is the share of the delivered packets that a loss follows at an overloaded policer.
	policedGapRate = 0.35
	// minGapRate keeps a few losses on a clean link from counting as proof.
	minGapRate = 0.02
	// policerThreshold is a natural logarithm of odds. Random loss reaches it less than once in a million packets.
	policerThreshold = 13.0
	// minPolicedSpan is the shortest span over which the delivered rate is measured.
	minPolicedSpan = 80 * time.Millisecond
)

// policerDetector notices a sudden overload of a link that has no queue, by a cumulative sum test (CUSUM).
// It counts gaps and not lost packets: a long burst of random loss is one gap, but a policer
// that is out of tokens drops packets after almost each one that it delivers.
type policerDetector struct {
	// gapRate is the background share of the delivered packets that a loss follows, over deliveredCount packets.
	gapRate        float64
	deliveredCount int
	wasDelivered   bool
	// score is the log-likelihood ratio of overload to background loss, over the packets since it was last 0.
	score float64
	// window covers the same packets.
	window lossWindow
}

// addPacket takes a packet that was sent interval after the previous one. A gap rate of plausibleRate is no overload.
func (d *policerDetector) addPacket(result *PacketResult, interval time.Duration, plausibleRate float64) {
	wasDelivered := d.wasDelivered
	d.wasDelivered = result.IsReceived
	if d.score > 0 {
		d.window.addPacket(result, interval)
	}
	if !wasDelivered {
		return
	}
	d.deliveredCount = min(d.deliveredCount+1, 2*lossMemory)
	expected := min(max(d.gapRate, plausibleRate, 0.1*(1-float64(d.deliveredCount)/lossMemory)), policedGapRate)
	policed := max(policedGapRate, 2*expected)
	d.gapRate -= d.gapRate / float64(d.deliveredCount)
	if !result.IsReceived {
		d.gapRate += 1 / float64(d.deliveredCount)
		d.score += math.Log(policed / expected)
	} else if d.score > 0 {
		d.score += math.Log((1 - policed) / (1 - expected))
	}
	if d.score < 0 {
		d.resetScore()
	}
}

func (d *policerDetector) resetScore() { d.score, d.window = 0, lossWindow{} }

func (d *policerDetector) isOverloaded() bool {
	return d.score > policerThreshold && d.window.span >= minPolicedSpan
}
