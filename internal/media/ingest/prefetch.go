package ingest

import (
	"unsafe"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// VideoStreamStageCount is the number of stages of PrefetchAssembly.
const VideoStreamStageCount = 5

// PrefetchAssembly follows the pointers from the stream to the buffer of its incomplete frame.
func (s *VideoStream) PrefetchAssembly(stage int, endsFrame bool) {
	if stage == 0 {
		prefetch.Slice(s.assemblers)
		prefetch.Target(s.codec)
		if endsFrame {
			s.track.audience.PrefetchOffer(0, s.layer)
			prefetch.Spare(s.track.Cache.Recent, 1)
		}
		return
	}
	pending := s.assemblers[len(s.assemblers)-1].Pending
	if stage == 1 {
		prefetch.Slice(pending[:min(cap(pending), len(pending)+1)])
		if endsFrame {
			s.track.audience.PrefetchOffer(1, s.layer)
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
		prefetch.Object(latest.Frame)
		prefetch.Slice(latest.Parts)
	case 4:
		prefetch.Spare(latest.Frame.Data, frames.MaxPayloadSize)
	}
}

// expiringFrameCount is the frames of two camera layers in one tick, and the one that ends the scan.
const expiringFrameCount = 4

// audienceSize is the bytes before a track in which the audience that embeds it keeps its frequently used fields.
const audienceSize = 48

// PrefetchHeader loads the track's sender, source and times, and its audience's fields.
func (t *Track) PrefetchHeader() {
	prefetch.Around(t, audienceSize, unsafe.Offsetof(t.Cache)+unsafe.Offsetof(t.Cache.Upper))
}

// PrefetchLayers loads the costs and the availability of each layer.
func (t *Track) PrefetchLayers() {
	prefetch.Fields(&t.Costs, &t.Layers[0].position)
	for index := 1; index < len(t.Layers); index++ {
		prefetch.Fields(&t.Layers[index], &t.Layers[index].position)
	}
}

// PrefetchState is stage 0 of a packet.
func (u *Uplink) PrefetchState() {
	prefetch.Fields(u, &u.meter)
	u.meter.PrefetchCounts()
	prefetch.Fields(&u.encodings, &u.steering.estimator)
	u.recorder.Prefetch(0)
	u.steering.estimator.PrefetchOutputs()
}

// PrefetchRings is stage 1 of a packet.
func (u *Uplink) PrefetchRings(now eventloop.Time) {
	prefetch.Slice(u.bindings)
	prefetch.Spare(u.steering.results, 1)
	u.recorder.Prefetch(1)
	if u.steering.isUpdateDue(now) {
		prefetch.Slice(u.steering.results)
		u.steering.estimator.PrefetchModel(0, 0)
	}
}

// PrefetchStream is stage 2 of a packet of ssrc. It returns the packet's stream if that is video, and otherwise nil.
func (u *Uplink) PrefetchStream(now eventloop.Time, ssrc uint32) (stream *VideoStream, isAudio bool) {
	if u.steering.isUpdateDue(now) {
		u.steering.estimator.PrefetchModel(1, len(u.steering.results)+1)
	}
	if source := u.tracks[fallbackTrack]; u.steering.isActive && source != nil {
		prefetch.Fields(&source.Layers[0], &source.Layers[0].windowStart)
	}
	switch bound := u.findBinding(ssrc); {
	case bound == nil, bound.MediaIndex == screenAudioMediaIndex:
	case bound.MediaIndex == profile.MicrophoneIndex:
		prefetch.Fields(&u.Microphone, &u.Microphone.frames)
		return nil, true
	default:
		stream = u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer]
		prefetch.Object(stream)
		if source := u.tracks[bound.MediaIndex-profile.CameraIndex]; source != nil {
			source.PrefetchHeader()
			prefetch.Fields(&source.Layers[bound.Layer], &source.Layers[bound.Layer].keyframePositions)
		}
	}
	return stream, false
}

// PrefetchTick runs one stage, of 0 to 3, for an imminent tick. isReporting means that it sends transport feedback,
// and is unused at stage 0.
func (u *Uplink) PrefetchTick(stage int, isReporting bool) {
	switch stage {
	case 0:
		prefetch.Fields(u, &u.steering.estimator)
		prefetch.Object(&u.Microphone.missing)
		u.recorder.Prefetch(0)
	case 1:
		if isReporting {
			u.recorder.Prefetch(1)
		}
		prefetch.Slice(u.bindings)
		for index, source := range u.tracks {
			source.PrefetchHeader()
			for _, stream := range u.streams[index] {
				if stream != nil {
					prefetch.Fields(&stream.Clock.HasReport, &stream.lostCount)
				}
			}
		}
	case 2:
		for _, source := range u.tracks {
			prefetch.Slice(source.Cache.Recent)
			if source.isPublished {
				source.PrefetchLayers()
				prefetch.Fields(&source.RemoteDemand, &source.requestTime)
			}
		}
	case 3:
		for _, source := range u.tracks {
			expiring := source.Cache.Recent
			for _, f := range expiring[:min(len(expiring), expiringFrameCount)] {
				prefetch.Object(f)
			}
		}
	}
}
