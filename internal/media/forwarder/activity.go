package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
)

const (
	// recorderMemory keeps the senders' activity through a recorder's rejoin or takeover, and through a fault of the relay.
	recorderMemory = 30 * time.Second
	// reportTicks is activity.ReportInterval.
	reportTicks = int(activity.ReportInterval / connection.TickInterval)
)

// activityReporter sends the activity reports of a partition's senders to the room's recorders, which are the
// participants with profile.Capabilities.HasAllAudio. It does nothing in a room without one.
type activityReporter struct {
	room      *Room
	recorders []*Participant
	// sectionTime and roomTime are when a recorder was last known in this section, and in any.
	sectionTime, roomTime eventloop.Time
	// pending are the reports of any partition since sendTime.
	pending  []activity.Report
	sendTime eventloop.Time
}

func (a *activityReporter) addParticipant(now eventloop.Time, p *Participant) {
	if p.receiver.Config.Capabilities.HasAllAudio && p.receiver.Config.Rights.CanSubscribe {
		a.recorders, a.sectionTime, a.roomTime = append(a.recorders, p), now, now
	}
}

func (a *activityReporter) removeParticipant(p *Participant) {
	if a.recorders = sliceutil.RemoveElement(a.recorders, p); len(a.recorders) == 0 {
		a.pending = nil
	}
}

func (a *activityReporter) hasSectionRecorder(now eventloop.Time) bool {
	return a.sectionTime != 0 && now.Sub(a.sectionTime) < time.Second
}

func (a *activityReporter) handleBatch(batch *RelayBatch) {
	now := a.room.engine.worker.Loop.Now()
	if batch.HasRecorder {
		a.sectionTime, a.roomTime = now, now
	}
	for index := range batch.Reports {
		if batch.Reports[index].HasRecorder {
			a.roomTime = now
		}
	}
	if len(a.recorders) > 0 {
		a.pending = append(a.pending, batch.Activities...)
	}
}

// handleTick follows the tick of the uplink of p.
func (a *activityReporter) handleTick(now eventloop.Time, p *Participant) {
	if a.roomTime == 0 {
		return
	}
	p.uplink.UpdateActivity(now, now.Sub(a.roomTime) < recorderMemory)
	// The participants of a large room report at different ticks, since their sessions have begun at different times.
	if partitions := &a.room.partitions; p.getClient().TickCount%reportTicks == 0 {
		reports := p.uplink.AppendActivity(nil, now)
		if len(a.recorders) > 0 {
			a.pending = append(a.pending, reports...)
		}
		if partitions.isSpread {
			partitions.activities = append(partitions.activities, reports...)
		}
	}
	if len(a.recorders) > 0 && p == a.recorders[0] {
		a.sectionTime, a.roomTime = now, now
		a.sendPending(now)
	}
}

func (a *activityReporter) sendPending(now eventloop.Time) {
	if len(a.pending) == 0 && now.Sub(a.sendTime) < activity.PacketInterval-connection.TickInterval/2 {
		return
	}
	for _, recorder := range a.recorders {
		link, ssrc := recorder.receiver.GetLink(), a.room.config.Epoch.GetRTCPSSRC()
		compound, pathDelay := a.room.engine.worker.Rtcp[:0], link.Estimator.GetMinRTT()/2
		for chunk := range activity.ChunkReports(a.pending) {
			compound = activity.AppendPacket(compound, ssrc, now, pathDelay, chunk)
		}
		if len(compound) == 0 {
			compound = activity.AppendPacket(compound, ssrc, now, pathDelay, nil)
		}
		link.SendRTCP(compound)
	}
	clear(a.pending)
	a.pending, a.sendTime = a.pending[:0], now
}
