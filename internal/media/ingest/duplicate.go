package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// From minDuplicatedRTT, a repair on the uplink leaves no time for one on a downlink.
	minDuplicatedRTT = 80 * time.Millisecond
	// A request for a duplicate should reach the sender duplicateMargin after the packet has left it.
	duplicateMargin = 30 * time.Millisecond
	// Copies of speech cost about 45 kbps. From minDuplicatedSpeechEstimate they fit beside the lowest layer.
	minDuplicatedSpeechEstimate = 450 * bwe.Kbps
)

// baseFramePredictor predicts the next base frames of a stream from the latest two.
type baseFramePredictor struct {
	captureTime eventloop.Time
	interval    time.Duration
	// sequence is that of the latest base frame's last packet, and stride its distance from the previous one's.
	sequence, stride  int64
	requestedSequence int64
}

func (r *baseFramePredictor) addFrame(captureTime eventloop.Time, sequence int64) {
	r.interval, r.stride = captureTime.Sub(r.captureTime), sequence-r.sequence
	r.captureTime, r.sequence = captureTime, sequence
}

// appendDuplicateNACKs makes a lossy sender send each base frame of its fallback stream twice and, if the uplink
// has room, also its speech and the base frames of its camera's lowest layer. A browser has no setting for that, so
// the node requests each packet in advance, and the request arrives just after it was sent.
func (u *Uplink) appendDuplicateNACKs(compound []byte, now eventloop.Time) []byte {
	if !u.IsLossy() || u.GetMinRTT() < minDuplicatedRTT || u.steering.isDraining() ||
		u.config.Downlink.GetDrainTime() > now {
		return compound
	}
	if u.Microphone.SpeechTime == now && u.steering.estimator.GetEstimate() >= minDuplicatedSpeechEstimate {
		compound = u.Microphone.appendDuplicateNACK(compound)
	}
	if fallback := u.streams[fallbackTrack][0]; fallback != nil {
		compound = fallback.appendDuplicateNACK(compound, now)
	}
	// The sequence numbers of a stream with spatial layers are not predictable.
	camera := u.streams[cameraTrack][0]
	if camera != nil && len(camera.assemblers) == 1 && u.encodings.hasRoomForDuplicates(now) {
		compound = camera.appendDuplicateNACK(compound, now)
	}
	return compound
}

// hasRoomForDuplicates reports whether the budget that the encoders leave covers the base frames of the camera's
// lowest layer, and is not spent on FEC.
func (c *encodingControl) hasRoomForDuplicates(now eventloop.Time) bool {
	spare := c.uplink.steering.getVideoBudget(now) - c.getFallbackCost() - c.cost
	return spare >= c.uplink.Tracks[cameraTrack].Layers[0].Costs[0] && !c.hasRoomForFEC(now)
}

func (s *VideoStream) appendDuplicateNACK(compound []byte, now eventloop.Time) []byte {
	const maxFramesAhead = 3
	u, predictor := s.sender, &s.baseFrames
	if predictor.interval <= 0 {
		return compound
	}
	frameCount := int64((now.Sub(predictor.captureTime) + u.GetMinRTT()/2 - duplicateMargin) / predictor.interval)
	sequence := predictor.sequence + frameCount*predictor.stride
	if frameCount < 1 || frameCount > maxFramesAhead || sequence == predictor.requestedSequence {
		return compound
	}
	predictor.requestedSequence = sequence
	return rtppacket.AppendNACK(compound, u.config.Epoch.GetRTCPSSRC(), s.ssrc, []uint16{uint16(sequence)})
}

// appendDuplicateNACK requests every second packet, which with RED holds every frame.
func (m *Microphone) appendDuplicateNACK(compound []byte) []byte {
	const frameDuration = 20 * time.Millisecond
	u := m.uplink
	sequence := (m.sequences.GetHighest() + int64((u.GetMinRTT()-duplicateMargin)/frameDuration)) &^ 1
	if !u.config.HasAudioRED || sequence == m.duplicatedSequence {
		return compound
	}
	m.duplicatedSequence = sequence
	return rtppacket.AppendNACK(compound, u.config.Epoch.GetRTCPSSRC(), m.ssrc, []uint16{uint16(sequence)})
}
