package forwarder

import (
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// ExpectedPacket describes, from its unencrypted header, a packet that is about to be handled.
type ExpectedPacket struct {
	Participant *Participant
	IsRTCP      bool
	SSRC        uint32
	HasMarker   bool

	// stream is set by PrefetchPackets for video.
	stream *ingest.VideoStream
}

const firstAssemblyStage = 3

// PrefetchPackets loads the state that the packets will touch into the CPU's cache, in stages; see package prefetch.
func PrefetchPackets(packets []ExpectedPacket) {
	for stage := range firstAssemblyStage + ingest.VideoStreamStageCount {
		for index := range packets {
			packets[index].prefetchStage(stage)
		}
	}
}

func (e *ExpectedPacket) prefetchStage(stage int) {
	p := e.Participant
	// The comparison replaces the compiler's nil check, which would read p.
	if p == nil {
		return
	}
	if stage == 0 {
		prefetch.Fields(p, &p.receiver)
		prefetch.Object(&p.uplink.Presence)
	}
	switch {
	case e.IsRTCP:
		p.receiver.PrefetchFeedback(stage)
	case stage == 0:
		p.uplink.PrefetchState()
		p.receiver.GetEstimator().PrefetchOutputs()
	case stage == 1:
		p.uplink.PrefetchRings()
	case stage == 2:
		e.stream = p.uplink.PrefetchStream(e.SSRC)
	case e.stream != nil:
		e.stream.PrefetchAssembly(stage-firstAssemblyStage, e.HasMarker)
	}
}

// prefetchTick prefetches what handleTick touches.
func (p *Participant) prefetchTick() {
	const firstReportStage = 2
	for stage := range egress.SendStageCount {
		p.uplink.PrefetchTick(stage)
		p.receiver.PrefetchTick(stage, p.tickCount%2 == 1)
		if stage >= firstReportStage && p.uplink.IsFeedbackDue() {
			p.output.Prefetch(stage-firstReportStage, true)
		}
	}
}
