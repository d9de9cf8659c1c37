package ingest

import (
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// PrefetchState is stage 0 for an RTP packet; see package prefetch.
func (u *Uplink) PrefetchState() {
	// The comparison replaces the compiler's nil check, which would read u.
	if u == nil {
		return
	}
	prefetch.Fields(u, &u.steering.estimator)
	u.recorder.Prefetch(0)
	u.steering.estimator.PrefetchOutputs()
}

// PrefetchRings is stage 1.
func (u *Uplink) PrefetchRings() {
	prefetch.Slice(u.bindings)
	prefetch.Spare(u.steering.results, 1)
	u.recorder.Prefetch(1)
	if u.steering.isUpdateDue(u.engine.Loop.Now()) {
		prefetch.Slice(u.steering.results)
		u.steering.estimator.PrefetchModel(0)
	}
}

// PrefetchStream is stage 2. It returns the stream of ssrc if that is video, and otherwise nil.
func (u *Uplink) PrefetchStream(ssrc uint32) (stream *VideoStream) {
	if u.steering.isUpdateDue(u.engine.Loop.Now()) {
		u.steering.estimator.PrefetchModel(1)
	}
	switch bound := u.findBinding(ssrc); {
	case bound == nil:
	case bound.MediaIndex == profile.MicrophoneIndex:
		prefetch.Fields(&u.Microphone, &u.Microphone.frames)
		prefetch.Fields(&u.Microphone.Loudness, &u.Microphone.IsListed)
		prefetch.Target(u.config.Audio)
	default:
		stream = u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer]
		prefetch.Object(stream)
		prefetch.Object(u.Tracks[bound.MediaIndex-profile.CameraIndex])
	}
	return stream
}

// VideoStreamStageCount is the number of stages of PrefetchAssembly.
const VideoStreamStageCount = 5

// PrefetchAssembly follows the pointers from the stream to the buffer of its incomplete frame.
func (s *VideoStream) PrefetchAssembly(stage int, endsFrame bool) {
	if stage == 0 {
		prefetch.Slice(s.assemblers)
		prefetch.Target(s.codec)
		if endsFrame {
			s.Track.Audience.Prefetch(0, s.layer)
			prefetch.Spare(s.Track.Cache.recent, 1)
		}
		return
	}
	pending := s.assemblers[len(s.assemblers)-1].pending
	if stage == 1 {
		prefetch.Slice(pending[:min(cap(pending), len(pending)+1)])
		if endsFrame {
			s.Track.Audience.Prefetch(1, s.layer)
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
		prefetch.Spare(latest.frame.Data, MaxPayloadSize)
	}
}

// IsFeedbackDue reports whether the next tick sends transport feedback.
func (u *Uplink) IsFeedbackDue() bool {
	return (u.tickCount+1)%u.getFeedbackTicks(u.engine.Loop.Now()) == 0
}

// PrefetchTick runs one stage, of 0 to 3, for a tick.
func (u *Uplink) PrefetchTick(stage int) {
	switch stage {
	case 0:
		u.PrefetchState()
		prefetch.Object(&u.Microphone.missing)
	case 1:
		prefetch.Slice(u.bindings)
		prefetch.Slice(u.encodings.encodings.Camera)
		for index, source := range u.Tracks {
			prefetch.Object(source)
			for _, stream := range u.streams[index] {
				if stream != nil {
					prefetch.Object(&stream.incomingStream)
				}
			}
		}
	case 2:
		if u.IsFeedbackDue() {
			u.recorder.Prefetch(1)
		}
		for _, source := range u.Tracks {
			prefetch.Slice(source.Cache.recent)
		}
	case 3:
		for _, source := range u.Tracks {
			source.Cache.prefetchExpiring()
		}
	}
}

// prefetchExpiring prefetches the frames that a tick typically recycles, and the one that ends its scan.
func (c *frameCache) prefetchExpiring() {
	frameCount := len(c.recent)/int(FrameLifetime/TickInterval) + 2
	for _, f := range c.recent[:min(len(c.recent), frameCount)] {
		prefetch.Object(f)
	}
}
