package calls

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/quality"
)

// minTileTime qualifies a call for the histograms of stall. The first keyframe dominates a shorter one.
const minTileTime quality.Millis = 10_000

const boundCount = 16

var (
	shareBounds   = [boundCount]float64{0, 0.001, 0.0025, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.075, 0.1, 0.2, 0.5, 1}
	secondsBounds = [boundCount]float64{0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1, 2, 5, 10}
)

// Histogram has the form of a Prometheus histogram: Counts[i] counts the values up to Bounds[i].
type Histogram struct {
	Bounds *[boundCount]float64
	Counts [boundCount]uint64
	Count  uint64
	Sum    float64
}

// addValue ignores an unknown value.
func (h *Histogram) addValue(value *float64) {
	if value == nil {
		return
	}
	h.Count++
	h.Sum += *value
	for index, bound := range h.Bounds {
		if *value <= bound {
			h.Counts[index]++
		}
	}
}

// Metrics describe the calls that have ended on one node. Each call adds at most one value to each histogram.
type Metrics struct {
	// CauseCounts is indexed like Causes.
	CauseCounts [len(Causes)]uint64
	// These hold shares.
	NodeStall, ClientStall, AudioLoss, DownlinkLoss, UplinkLoss Histogram
	// These hold seconds. FailoverGap has a call's mean for each takeover.
	RTT, FailoverGap Histogram
}

// NewMetrics returns empty Metrics.
func NewMetrics() Metrics {
	shares, seconds := Histogram{Bounds: &shareBounds}, Histogram{Bounds: &secondsBounds}
	return Metrics{NodeStall: shares, ClientStall: shares, AudioLoss: shares, DownlinkLoss: shares, UplinkLoss: shares, RTT: seconds, FailoverGap: seconds}
}

func (m *Metrics) addCall(record *Record, summary *Summary) {
	m.CauseCounts[slices.Index(Causes[:], summary.Cause)]++
	if record.Sample.TileTime-record.Sample.PausedTime >= minTileTime {
		m.NodeStall.addValue(summary.VideoStall)
	}
	if playback := record.Playback; playback != nil && playback.VideoMillis >= int64(minTileTime) {
		m.ClientStall.addValue(summary.Client.VideoStall)
	}
	m.AudioLoss.addValue(getOrZero(summary.Client).AudioLoss)
	m.DownlinkLoss.addValue(summary.Downlink.LossRate)
	m.UplinkLoss.addValue(summary.Uplink.LossRate)
	if summary.RTTMillis != nil {
		m.RTT.addValue(new(float64(*summary.RTTMillis) / 1000))
	}
	if gapMillis := getOrZero(summary.FailoverGapMillis); gapMillis > 0 {
		m.FailoverGap.addValue(new(float64(gapMillis) / 1000 / float64(summary.TakeoverCount)))
	}
}
