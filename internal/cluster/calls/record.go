// Package calls keeps a record of each member's call, and explains it.
//
// The node that forwards a member's media adds its worker's samples to the member's [Record], which is replicated with
// the member. When the member leaves, the record becomes a [Call] in the [History] of that node and of its standbys.
// Nothing is written to the store. journal/call-records.md has the design.
package calls

import (
	"time"

	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// clockTolerance allows for a client's report that covers its connection's start, and for the skew between nodes.
const clockTolerance = time.Minute

// Record is what is known of a call so far. Any node can continue it. Its field names are part of the mesh's wire format.
type Record struct {
	// StartTime is when a node first had the member. IsPartial means that the member had joined earlier.
	StartTime eventloop.WallTime
	IsPartial bool
	Sample    quality.Sample
	// SenderIdentity is that of Sample.Sender. It is empty if another node has forwarded that member.
	SenderIdentity string
	// SilentTime is the time since the client last answered, which Sample omits.
	SilentTime quality.Millis
	// TileCount is the number of tiles that played in the latest sample.
	TileCount int
	// SessionCount counts the media sessions that were offered, and RestartCount the ICE restarts that the client asked for.
	SessionCount, RestartCount int
	Servers                    Servers
	// Playback is nil before the client's first report. Its value is immutable.
	Playback *protocol.Playback
}

// Servers describes the nodes that have served a call.
type Servers struct {
	// Node and Region are those of the latest.
	Node, Region string
	// FailedNode is the latest that was taken over unplanned, and OverloadedNode the latest that has shed video.
	FailedNode, OverloadedNode string
	TakeoverCount, MoveCount   int
	// GapTime sums the times from a node's last heartbeat until the next node had a path to the client.
	// GapCount counts them. It omits a takeover before which the client had no working path, or after which it has had none.
	GapTime  quality.Millis
	GapCount int
	// DetectionTileTime sums the tile time from a node's last heartbeat until its takeover, which no worker samples.
	DetectionTileTime quality.Millis
}

// Node identifies the node of a Recorder.
type Node struct{ Name, Region string }

// Recorder updates a Record on the node that forwards the member's media.
type Recorder struct {
	record *Record
	// silentSample sums the samples since the client last answered, or is nil.
	// They count once it returns, since a closed browser looks like an outage.
	silentSample *quality.Sample
	// inherited is the previous node's Servers or nil.
	inherited *Servers
	// failureTime is the previous node's last heartbeat until the client has a path to this node, or 0.
	failureTime eventloop.Time
	// sampleTime is that of the latest sample on this node, or 0, and sessionCount the record's at that time.
	sampleTime   eventloop.Time
	sessionCount int
}

// NewRecorder returns the Recorder of record, which the caller then passes to Start or Inherit.
func NewRecorder(record *Record) Recorder { return Recorder{record: record} }

// Start begins the record of a member that has joined at startTime, or earlier if isPartial.
func (r *Recorder) Start(node Node, startTime eventloop.WallTime, isPartial bool) {
	*r.record = Record{StartTime: startTime, IsPartial: isPartial, Servers: Servers{Node: node.Name, Region: node.Region}}
}

// Inherit continues a replicated record after a takeover at now. failureTime is 0 in a planned move.
func (r *Recorder) Inherit(node Node, now, failureTime eventloop.Time) {
	servers := &r.record.Servers
	r.inherited = new(*servers)
	if failureTime == 0 {
		servers.MoveCount++
	} else {
		servers.TakeoverCount++
		servers.FailedNode = servers.Node
		servers.DetectionTileTime += quality.Millis(r.record.TileCount) * quality.ToMillis(now.Sub(failureTime))
	}
	servers.Node, servers.Region = node.Name, node.Region
	if r.record.Sample.GetMeasuredTime() > 0 && r.record.SilentTime == 0 {
		r.failureTime = failureTime
	}
}

// RevertTakeover undoes Inherit for a member whose leave the previous node had committed.
func (r *Recorder) RevertTakeover() {
	if r.inherited != nil {
		r.record.Servers, r.inherited = *r.inherited, nil
	}
}

// HandleNomination notes that the client has accepted a media path to this node.
func (r *Recorder) HandleNomination(now eventloop.Time) {
	if r.failureTime != 0 {
		r.record.Servers.GapTime += quality.ToMillis(now.Sub(r.failureTime))
		r.record.Servers.GapCount++
		r.failureTime = 0
	}
}

// addSessionGap adds the time between the latest sample and the start of a new session's first one, which no worker has measured.
func (r *Recorder) addSessionGap(now eventloop.Time, first *quality.Sample) {
	gap := max(quality.ToMillis(now.Sub(r.sampleTime))-first.GetMeasuredTime(), 0)
	tileTime, cause := gap*quality.Millis(r.record.TileCount), quality.CauseUnknown
	if r.silentSample != nil {
		first.OutageTime, cause = first.OutageTime+gap, quality.CauseDownlink
	}
	first.TransportTimes[first.GetMainTransport()] += gap
	first.TileTime += tileTime
	first.StalledTime += tileTime
	first.CauseTimes[cause] += tileTime
}

// AddSample takes a worker's sample, which it may change. isSilent means that the client has stopped answering.
func (r *Recorder) AddSample(now eventloop.Time, sample *quality.Sample, isSilent bool) {
	record := r.record
	if sample.GetMeasuredTime() == 0 {
		return
	}
	if r.sampleTime != 0 && r.sessionCount != record.SessionCount {
		r.addSessionGap(now, sample)
	}
	r.sampleTime, r.sessionCount = now, record.SessionCount
	if r.failureTime != 0 {
		// GapTime covers a client that has yet to find this node.
		sample.OutageTime = 0
	}
	if isSilent {
		if r.silentSample == nil {
			r.silentSample = &quality.Sample{}
		}
		r.silentSample.AddSample(sample)
		record.SilentTime += sample.GetMeasuredTime()
		return
	}
	if r.silentSample != nil {
		record.Sample.AddSample(r.silentSample)
	}
	record.Sample.AddSample(sample)
	r.silentSample, record.SilentTime = nil, 0
	measuredTime := sample.GetMeasuredTime()
	record.TileCount = int((sample.TileTime - sample.PausedTime + measuredTime/2) / measuredTime)
	if sample.SheddingTime+sample.CauseTimes[quality.CauseOverload] > 0 {
		record.Servers.OverloadedNode = record.Servers.Node
	}
}

// HandlePlayback takes a valid report at now, and ignores one that covers more time than the call can have had.
func (r *Recorder) HandlePlayback(now eventloop.WallTime, report protocol.Playback) {
	maxMillis := (now.ToStandard().Sub(r.record.StartTime.ToStandard()) + clockTolerance).Milliseconds()
	if report.CPULimitedMillis <= maxMillis && max(report.VideoMillis, report.AudioMillis) <= protocol.MaxVideoSlots*maxMillis {
		r.record.Playback = &report
	}
}
