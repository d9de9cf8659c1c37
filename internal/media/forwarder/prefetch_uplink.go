package forwarder

import (
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// ExpectedPacket describes, from its unencrypted header, a packet that is about to be handled.
type ExpectedPacket struct {
	Participant *Participant
	IsRTCP      bool
	SSRC        uint32
	HasMarker   bool

	// stream is set by PrefetchPackets for video.
	stream *videoStream
}

// PrefetchPackets loads the state that the packets will touch into the CPU's cache.
// Each loop is one stage; see package prefetch.
func PrefetchPackets(packets []ExpectedPacket) {
	for index := range packets {
		packets[index].prefetchParticipant()
	}
	for index := range packets {
		packets[index].prefetchRings()
	}
	for index := range packets {
		packets[index].prefetchStream()
	}
	for stage := range videoStreamStageCount {
		for index := range packets {
			if packet := &packets[index]; packet.stream != nil {
				packet.stream.prefetchAssembly(stage, packet.HasMarker)
			}
		}
	}
}

func (e *ExpectedPacket) prefetchParticipant() {
	p := e.Participant
	// The comparison replaces the compiler's nil check, which would read p.
	if p == nil {
		return
	}
	if e.IsRTCP {
		p.prefetchSendState()
		p.downlink.estimator.PrefetchModel(0)
		return
	}
	prefetch.Fields(p, &p.view)
	prefetch.Fields(&p.uplink, &p.uplink.steering.estimator)
	p.uplink.recorder.Prefetch(0)
	p.uplink.steering.estimator.PrefetchOutputs()
	p.downlink.estimator.PrefetchOutputs()
}

func (e *ExpectedPacket) prefetchRings() {
	p := e.Participant
	if d := &p.downlink; e.IsRTCP {
		d.estimator.PrefetchModel(1)
		d.history.PrefetchInFlight()
		start := d.history.GetFlightStart()
		prefetch.Ring(d.repair.packets[:], start, d.history.GetNextSequence()-start)
		return
	}
	u := &p.uplink
	prefetch.Slice(u.bindings)
	prefetch.Spare(u.steering.results, 1)
	u.recorder.Prefetch(1)
	if u.steering.isUpdateDue(p.engine.loop.Now()) {
		prefetch.Slice(u.steering.results)
		u.steering.estimator.PrefetchModel(0)
	}
}

func (e *ExpectedPacket) prefetchStream() {
	if e.IsRTCP {
		return
	}
	u := &e.Participant.uplink
	if u.steering.isUpdateDue(e.Participant.engine.loop.Now()) {
		u.steering.estimator.PrefetchModel(1)
	}
	switch bound := u.findBinding(e.SSRC); {
	case bound == nil:
	case bound.MediaIndex == profile.MicrophoneIndex:
		prefetch.Fields(&u.microphone, &u.microphone.frames)
		prefetch.Fields(&u.microphone.loudness, &u.microphone.isListed)
		prefetch.Object(e.Participant.room)
	default:
		e.stream = u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer]
		prefetch.Object(e.stream)
		prefetch.Object(u.tracks[bound.MediaIndex-profile.CameraIndex])
	}
}

const videoStreamStageCount = 5

// prefetchAssembly follows the pointers from the stream to the buffer of its incomplete frame.
func (s *videoStream) prefetchAssembly(stage int, endsFrame bool) {
	if stage == 0 {
		prefetch.Slice(s.assemblers)
		prefetch.Target(s.codec)
		if endsFrame {
			prefetch.Slice(s.track.tiles[:min(len(s.track.tiles), prefetchGroupSize)])
			prefetch.Spare(s.track.cache.recent, 1)
		}
		return
	}
	pending := s.assemblers[len(s.assemblers)-1].pending
	if stage == 1 {
		prefetch.Slice(pending[:min(cap(pending), len(pending)+1)])
		if endsFrame && s.track.tileCounts[s.layer] > 0 {
			prefetchTiles(s.track.tiles[:min(len(s.track.tiles), prefetchGroupSize)])
		}
		return
	}
	if len(pending) == 0 {
		return
	}
	switch latest := pending[len(pending)-1]; stage {
	case 2:
		prefetch.Object(latest)
	case 3:
		prefetch.Object(latest.frame)
		prefetch.Slice(latest.parts)
	case 4:
		prefetch.Spare(latest.frame.data, maxPayloadSize)
	}
}

// prefetchTick prefetches what handleTick touches.
func (p *Participant) prefetchTick() {
	u := &p.uplink
	p.prefetchSendState()
	prefetch.Fields(u, &u.steering.estimator)
	prefetch.Object(&u.microphone.missing)
	u.recorder.Prefetch(0)
	p.downlink.estimator.PrefetchModel(0)

	isAllocating, isReporting := p.tickCount%2 == 1, u.isFeedbackDue(p.engine.loop.Now(), p.tickCount+1)
	if isReporting {
		u.recorder.Prefetch(1)
		p.output.Prefetch(0, true)
	}
	prefetch.Slice(u.bindings)
	p.downlink.history.PrefetchNext(1)
	for index, source := range u.tracks {
		prefetch.Object(source)
		for _, stream := range u.streams[index] {
			if stream != nil {
				prefetch.Object(&stream.incomingStream)
			}
		}
	}
	if isAllocating {
		prefetch.Slice(p.view.tiles)
		prefetch.Slice(p.view.states)
		prefetch.Slice(p.view.allocation.order)
		prefetch.Slice(p.view.allocation.tiles)
		prefetch.Object(p.room)
	}

	expiring := u.tracks[0].cache.recent
	prefetch.Slice(expiring)
	if isAllocating {
		prefetchTiles(p.view.tiles)
	}
	if isReporting {
		p.output.Prefetch(1, true)
	}

	for _, f := range expiring[:min(len(expiring), expiringFrameCount)] {
		prefetch.Object(f)
	}
	if isAllocating {
		for _, t := range p.view.tiles {
			prefetch.Object(t.track)
			prefetch.Prefix(t.slot, 1)
		}
	}
	if isReporting {
		p.output.Prefetch(2, true)
		p.output.Prefetch(3, true)
	}
}

// expiringFrameCount is the frames of two camera layers in one tick, and the one that ends the scan.
const expiringFrameCount = 4
