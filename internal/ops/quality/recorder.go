package quality

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Record is what is known of a call so far. Any node can continue it.
// Its field names, and those of Samples, are part of the wire format.
type Record struct {
	// IsComplete means that the Record has been kept since the join.
	IsComplete bool
	// JoinDuration is 0 until the first media handshake has ended.
	Duration, JoinDuration, FailoverGap   time.Duration
	TakeoverCount, MoveCount, RejoinCount int
	Samples                               Samples
	// OutageCount is the part of Samples.DisconnectedCount after which media returned. The rest may be a closed browser.
	OutageCount int64
	// Client is nil before the client's first report, and is never modified.
	Client *protocol.ClientQuality

	// ReceiveTime is when a standby received the Record, on its own clock. The time since then is part of the call.
	ReceiveTime eventloop.Time
}

// Recorder updates a Record on the node that owns the member's room.
type Recorder struct {
	loop       *eventloop.Loop
	record     *Record
	histograms *Histograms
	// joinTime is on this node's clock, and failureTime is 0 unless a failover is in progress.
	joinTime, failureTime eventloop.Time
}

// NewRecorder continues record, and adds its figures to the node's histograms.
func NewRecorder(loop *eventloop.Loop, record *Record, histograms *Histograms) *Recorder {
	joinTime := cmp.Or(record.ReceiveTime, loop.Now()).Add(-record.Duration)
	return &Recorder{loop: loop, record: record, histograms: histograms, joinTime: joinTime}
}

// UpdateDuration must precede each replication of the Record.
func (r *Recorder) UpdateDuration() { r.record.Duration = r.loop.Now().Sub(r.joinTime) }

// HandleTakeover reports that this node has taken the member over. failureTime is 0 in a planned move.
func (r *Recorder) HandleTakeover(failureTime eventloop.Time) {
	if failureTime == 0 {
		r.record.MoveCount++
		return
	}
	r.record.TakeoverCount++
	// A member who never had media has no gap.
	if r.record.JoinDuration != 0 || !r.record.IsComplete {
		r.failureTime = failureTime
	}
}

// HandleNomination reports that the client has accepted a media path to this node.
func (r *Recorder) HandleNomination() {
	if r.failureTime != 0 {
		gap := r.loop.Now().Sub(r.failureTime)
		r.record.FailoverGap, r.failureTime = r.record.FailoverGap+gap, 0
		r.histograms.FailoverGap.addValue(gap.Seconds())
	}
}

// HandleRejoin reports that the member's media had to be set up again.
func (r *Recorder) HandleRejoin() { r.record.RejoinCount++ }

// AddSamples takes a worker's new samples. A session's first ones mark the end of its handshake.
func (r *Recorder) AddSamples(samples *Samples) {
	record := r.record
	if samples.Count > 0 {
		record.OutageCount = record.Samples.DisconnectedCount
	}
	record.Samples.addSums(samples)
	r.UpdateDuration()
	if record.IsComplete && record.JoinDuration == 0 {
		record.JoinDuration = record.Duration
		r.histograms.NodeJoinTime.addValue(record.Duration.Seconds())
	}
}

// HandleClientReport takes a client's report, which may hold any numbers.
func (r *Recorder) HandleClientReport(report protocol.ClientQuality) {
	if previous := r.record.Client; previous != nil && previous.JoinMillis != 0 {
		report.JoinMillis = previous.JoinMillis
	} else if report.JoinMillis != 0 {
		r.histograms.ClientJoinTime.addValue(float64(report.JoinMillis) / 1000)
	}
	r.record.Client = &report
}

// EndCall returns the summary of a call that has just ended.
func (r *Recorder) EndCall() *protocol.CallQuality {
	record := r.record
	r.UpdateDuration()
	summary := SummarizeRecord(record)
	if record.Samples.TileCount-record.Samples.PausedCount >= minVideoSeconds {
		r.histograms.NodeStall.addValue(*summary.VideoStall)
	}
	if record.Client != nil && record.Client.VideoMillis >= 1000*minVideoSeconds {
		r.histograms.ClientStall.addValue(*summary.Client.VideoStall)
	}
	return summary
}
