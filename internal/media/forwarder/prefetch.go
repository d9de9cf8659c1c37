package forwarder

import (
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// ExpectedPacket describes, from its unencrypted header, a packet that is about to be handled.
type ExpectedPacket struct {
	Participant *Participant
	IsRTCP      bool
	SSRC        uint32
	HasMarker   bool
	// IsLoneReport means that an RTCP packet is a sender or receiver report, and has no room for feedback.
	IsLoneReport bool

	// stream is set by PrefetchPackets for video.
	stream *ingest.VideoStream
}

// PrefetchPackets loads the state that the packets will touch into the CPU's cache.
// Each loop is one stage; see package prefetch.
func PrefetchPackets(packets []ExpectedPacket) {
	for index := range packets {
		packets[index].prefetchParticipant()
	}
	for index := range packets {
		switch p := packets[index].Participant; {
		case packets[index].IsLoneReport:
		case packets[index].IsRTCP:
			p.receiver.PrefetchFeedback(1)
		default:
			p.uplink.PrefetchRings(p.engine.worker.Loop.Now())
			p.room.prefetchForPacket()
		}
	}
	for index := range packets {
		packets[index].prefetchStream()
	}
	for stage := range ingest.VideoStreamStageCount {
		for index := range packets {
			if packet := &packets[index]; packet.stream != nil {
				packet.stream.PrefetchAssembly(stage, packet.HasMarker)
			}
		}
	}
}

func (r *Room) prefetchForPacket() {
	if r != nil {
		prefetch.Object(&r.egress)
		prefetch.Object(&r.partitions.isSpread)
	}
}

func (e *ExpectedPacket) prefetchParticipant() {
	p := e.Participant
	// The comparison replaces the compiler's nil check, which would read p.
	if p == nil {
		return
	}
	prefetch.Fields(p, &p.beacon)
	switch {
	case e.IsLoneReport:
		p.receiver.PrefetchState()
	case e.IsRTCP:
		p.receiver.PrefetchFeedback(0)
	default:
		prefetch.Object(p.getClient())
		p.uplink.PrefetchState()
		p.receiver.GetLink().Estimator.PrefetchOutputs()
	}
}

func (e *ExpectedPacket) prefetchStream() {
	switch p := e.Participant; {
	case e.IsLoneReport:
	case e.IsRTCP:
		p.receiver.PrefetchFeedback(2)
	default:
		var isAudio bool
		if e.stream, isAudio = p.uplink.PrefetchStream(p.engine.worker.Loop.Now(), e.SSRC); isAudio {
			prefetch.Fields(&p.room.speakers, &p.room.partitions)
		}
	}
}

// prefetchTicks prefetches what handleTick touches.
func prefetchTicks(group []*Participant, now eventloop.Time) {
	for _, p := range group {
		prefetch.Fields(p, &p.receiver)
		p.receiver.PrefetchState()
		prefetch.Fields(&p.sampler.tileTime, &p.sampler.linkTime)
		p.uplink.PrefetchTick(0, false)
	}
	for stage := range 4 {
		for _, p := range group {
			p.prefetchTick(stage, now)
		}
	}
}

func (p *Participant) prefetchTick(stage int, now eventloop.Time) {
	tickCount := p.getClient().TickCount + 1
	if stage == 0 {
		prefetch.Object(p.room)
		p.receiver.GetLink().PrefetchRecords(1)
	}
	// A tick that allocates the layers also sends a beacon.
	if tickCount%beaconTicks == 0 {
		p.receiver.PrefetchAllocation(stage)
		p.output.Prefetch(stage, false)
	}
	isReporting := tickCount%beaconTicks == 0 || p.uplink.IsFeedbackDue(now, tickCount)
	p.uplink.PrefetchTick(stage+1, isReporting)
	if isReporting {
		p.output.Prefetch(stage, true)
	}
}
