package gcc

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	decreaseFactor = 0.85
	// growthPerSecond applies while the link's capacity is unknown.
	growthPerSecond = 1.08
	// The rate never grows beyond maxThroughputFactor times the throughput.
	maxThroughputFactor = 1.5
	minAdditiveIncrease = 4 * bwe.Kbps
	typicalPacketBits   = 1200 * 8
	typicalFrameRate    = 30
)

// aimdController derives the delay-based bitrate from the detector's state.
type aimdController struct {
	bitrate, minBitrate bwe.Bitrate
	isIncreasing        bool
	lastChangeTime      eventloop.Time
	capacity            capacityEstimator
}

func (c *aimdController) setBitrate(now eventloop.Time, bitrate bwe.Bitrate) {
	c.bitrate, c.lastChangeTime = max(bitrate, c.minBitrate), now
}

// handleOveruse cuts the rate, at most once per RTT. throughput is 0 if unknown.
func (c *aimdController) handleOveruse(now eventloop.Time, throughput bwe.Bitrate, rtt time.Duration) {
	interval := min(max(rtt, 10*time.Millisecond), 200*time.Millisecond)
	isDue := now.Sub(c.lastChangeTime) >= interval
	if throughput == 0 {
		if isDue {
			c.setBitrate(now, c.bitrate/2)
		}
		return
	}
	if !isDue && throughput >= c.bitrate/2 {
		return
	}
	decreased := throughput.Scale(decreaseFactor) - 5*bwe.Kbps
	if decreased > c.bitrate && c.capacity.kbps != 0 {
		decreased = bwe.Kbps.Scale(decreaseFactor * c.capacity.kbps)
	}
	c.capacity.addSample(throughput)
	c.isIncreasing = false
	c.setBitrate(now, min(c.bitrate, decreased))
}

// handleNoOveruse holds the rate while a queue drains, and otherwise raises it.
func (c *aimdController) handleNoOveruse(now eventloop.Time, state linkState, throughput bwe.Bitrate, rtt time.Duration) {
	if state == linkUnderused || throughput == 0 {
		c.isIncreasing = false
		return
	}
	if !c.isIncreasing {
		c.isIncreasing, c.lastChangeTime = true, now
	}
	if convertToKbps(throughput) > c.capacity.kbps+c.capacity.getMargin() {
		c.capacity.kbps = 0
	}
	seconds := now.Sub(c.lastChangeTime).Seconds()
	increase := max(c.bitrate.Scale(math.Pow(growthPerSecond, min(seconds, 1))-1), bwe.Kbps)
	if c.capacity.kbps != 0 {
		// Near the known capacity, add one average packet per response time each second.
		frameBits := float64(c.bitrate) / typicalFrameRate
		packetBits := frameBits / math.Ceil(frameBits/typicalPacketBits)
		responseTime := 2 * (rtt + 100*time.Millisecond)
		increase = max(bwe.Bitrate(packetBits/responseTime.Seconds()), minAdditiveIncrease).Scale(seconds)
	}
	limit := throughput.Scale(maxThroughputFactor) + 10*bwe.Kbps
	c.setBitrate(now, max(c.bitrate, min(c.bitrate+increase, limit)))
}

// capacityEstimator averages the throughput at which overuse occurred.
type capacityEstimator struct {
	// kbps is 0 while the capacity is unknown.
	kbps               float64
	normalizedVariance float64
}

func convertToKbps(bitrate bwe.Bitrate) float64 { return float64(bitrate) / float64(bwe.Kbps) }

// getMargin returns three standard deviations, in kbps.
func (c *capacityEstimator) getMargin() float64 { return 3 * math.Sqrt(c.normalizedVariance*c.kbps) }

func (c *capacityEstimator) addSample(throughput bwe.Bitrate) {
	const weight = 0.05
	sample := convertToKbps(throughput)
	if c.kbps == 0 || sample < c.kbps-c.getMargin() {
		c.kbps = sample
	}
	c.kbps += weight * (sample - c.kbps)
	variance := (c.kbps - sample) * (c.kbps - sample) / max(c.kbps, 1)
	c.normalizedVariance = min(max((1-weight)*c.normalizedVariance+weight*variance, 0.4), 2.5)
}
