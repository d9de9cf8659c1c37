package calls

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Call is a Record with its member. It is immutable.
type Call struct {
	Key
	Identity, Name string
	// MemberRegion is empty in a cluster without regions.
	MemberRegion     string
	IsSignallingOnly bool
	// EndTime is the time of the copy while the call IsOngoing. Reason is empty if it is unknown.
	EndTime   eventloop.WallTime
	IsOngoing bool
	Reason    protocol.LeaveReason
	Record    Record
}

// Key identifies a call. A MemberID alone can repeat after a loss of the store.
type Key struct {
	Room      string
	MemberID  protocol.MemberID
	RequestID string
}

// Summary is the public form of a Call. Shares are fractions of 1, and bitrates are in bits per second.
// A figure that was not measured is nil.
type Summary struct {
	// Cause classifies the first of Findings, which say in words what has limited the call, most serious first.
	Cause     Cause     `json:"cause"`
	Findings  []string  `json:"findings"`
	StartTime time.Time `json:"startTime"`
	// MeasuredMillis is the part of DurationMillis that the node's figures cover.
	DurationMillis int64 `json:"durationMs"`
	MeasuredMillis int64 `json:"measuredMs"`
	// IsPartial means that the call began before StartTime, and that its earlier figures were lost with their nodes.
	IsPartial bool `json:"partial"`
	// VideoStall is the node's estimate of the share of unpaused camera tile time in gaps of over 200 ms between timely frames.
	VideoStall *float64 `json:"videoStall"`
	// VideoPaused is the share of camera tile time for which the node had declared a pause.
	VideoPaused  *float64    `json:"videoPaused"`
	Downlink     LinkSummary `json:"downlink"`
	Uplink       LinkSummary `json:"uplink"`
	RTTMillis    *int64      `json:"rttMs"`
	OutageMillis *int64      `json:"outageMs"`
	// Transport has carried the media for the longest time: udp, tcp or tls.
	Transport   *string `json:"transport"`
	RejoinCount int     `json:"rejoins"`
	// TakeoverCount counts the failures of the member's node, and MoveCount the planned changes of node.
	TakeoverCount     int    `json:"takeovers"`
	MoveCount         int    `json:"moves"`
	FailoverGapMillis *int64 `json:"failoverGapMs"`
	// Node and NodeRegion are those of the last node, and Region is the member's.
	Node       string `json:"node"`
	NodeRegion string `json:"nodeRegion,omitempty"`
	Region     string `json:"region,omitempty"`
	// Client is nil unless the client has reported its playback.
	Client *ClientSummary `json:"client"`
}

// LinkSummary has the means of one direction.
type LinkSummary struct {
	Throughput *int64   `json:"throughput"`
	LossRate   *float64 `json:"lossRate"`
}

// ClientSummary is what the client claims to have played.
type ClientSummary struct {
	VideoStall *float64 `json:"videoStall"`
	AudioLoss  *float64 `json:"audioLoss"`
	CPULimited *float64 `json:"cpuLimited"`
}

var transportNames = [quality.TransportCount]string{"udp", "tcp", "tls"}

// computeShare returns nil unless total is positive.
func computeShare[Number ~int64](part, total Number) *float64 {
	if total <= 0 {
		return nil
	}
	return new(math.Round(1e4*min(max(float64(part)/float64(total), 0), 1)) / 1e4)
}

// computeMean returns nil unless count is positive.
func computeMean(sum, count int64) *int64 {
	if count <= 0 {
		return nil
	}
	return new(sum / count)
}

func getOrZero[Value any](pointer *Value) (value Value) {
	if pointer != nil {
		value = *pointer
	}
	return value
}

// getTotals returns the record's Sample with the tile time that takeovers have lost.
func (r *Record) getTotals() quality.Sample {
	totals, lostTime := r.Sample, r.Servers.DetectionTileTime
	totals.TileTime += lostTime
	totals.StalledTime += lostTime
	totals.CauseTimes[quality.CauseFailover] += lostTime
	return totals
}

func summarizeLink(link *quality.LinkSample, measuredTime quality.Millis) (summary LinkSummary) {
	if link.SentCount > 0 {
		summary.Throughput = computeMean(8000*link.ReceivedBytes, int64(measuredTime))
		summary.LossRate = computeShare(link.SentCount-link.ReceivedCount, link.SentCount)
	}
	return summary
}

// Summarize returns the call's figures and their explanation.
func (c *Call) Summarize() *Summary {
	record, servers, totals := &c.Record, &c.Record.Servers, c.Record.getTotals()
	measuredTime := totals.GetMeasuredTime()
	summary := &Summary{
		StartTime: record.StartTime.ToStandard().UTC(), IsPartial: record.IsPartial, MeasuredMillis: int64(measuredTime),
		DurationMillis: max(c.EndTime.ToStandard().Sub(record.StartTime.ToStandard()).Milliseconds(), int64(measuredTime)),
		VideoStall:     computeShare(totals.StalledTime, totals.TileTime-totals.PausedTime),
		VideoPaused:    computeShare(totals.PausedTime, totals.TileTime),
		Downlink:       summarizeLink(&totals.Downlink, measuredTime), Uplink: summarizeLink(&totals.Uplink, measuredTime),
		RTTMillis:     computeMean(int64(totals.RTTSum), totals.RTTCount),
		RejoinCount:   max(record.SessionCount-1, 0) + record.RestartCount,
		TakeoverCount: servers.TakeoverCount, MoveCount: servers.MoveCount,
		Node: servers.Node, NodeRegion: servers.Region, Region: c.MemberRegion,
	}
	if servers.GapCount == servers.TakeoverCount {
		summary.FailoverGapMillis = new(int64(servers.GapTime))
	}
	if measuredTime > 0 {
		summary.Transport = new(transportNames[totals.GetMainTransport()])
		summary.OutageMillis = new(int64(totals.OutageTime))
	}
	if playback := record.Playback; playback != nil {
		summary.Client = &ClientSummary{
			VideoStall: computeShare(playback.StalledMillis, playback.VideoMillis),
			AudioLoss:  computeShare(playback.ConcealedMillis, playback.AudioMillis),
		}
		if !playback.IsCPUUnmeasured {
			summary.Client.CPULimited = computeShare(playback.CPULimitedMillis, summary.DurationMillis)
		}
	}
	summary.Cause, summary.Findings = c.diagnose(summary, &totals)
	return summary
}
