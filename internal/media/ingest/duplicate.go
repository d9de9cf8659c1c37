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
	// From minRepeatedRTT no repair is in time, so a request is repeated after requestRepeatDelay in case it is lost.
	// A sender resends a packet at most once in a round trip.
	minRepeatedRTT     = 180 * time.Millisecond
	requestRepeatDelay = 20 * time.Millisecond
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
	// repeatTime is when the request for requestedSequence is sent again.
	repeatTime eventloop.Time
}

func (r *baseFramePredictor) addFrame(captureTime eventloop.Time, sequence int64) {
	r.interval, r.stride = captureTime.Sub(r.captureTime), sequence-r.sequence
	r.captureTime, r.sequence = captureTime, sequence
}

// appendDuplicateNACKs makes a lossy sender with a fallback stream send each base frame of that twice and, if the uplink
// has room, also its speech and the base frames of its camera's lowest layer. A browser has no setting for that, so
// the node requests each packet in advance, and the request arrives just after it was sent.
func (u *Uplink) appendDuplicateNACKs(compound []byte, now eventloop.Time) []byte {
	if u.streams[fallbackTrack][0] == nil || !u.steering.isLossy() || u.downlink.Estimator.GetMinRTT() < minDuplicatedRTT || u.steering.isDraining() ||
		u.downlink.Estimator.GetDrainTime() > now {
		return compound
	}
	if u.Microphone.SpeechTime == now && u.steering.estimator.GetEstimate() >= minDuplicatedSpeechEstimate {
		compound = u.Microphone.appendDuplicateNACK(compound)
	}
	compound = u.streams[fallbackTrack][0].appendDuplicateNACK(compound, now)
	// The sequence numbers of a stream with spatial layers are not predictable.
	camera := u.streams[0][0]
	if camera != nil && len(camera.assemblers) == 1 && u.encodings.hasRoomForDuplicates(now) {
		compound = camera.appendDuplicateNACK(compound, now)
	}
	return compound
}

// hasRoomForDuplicates reports whether the budget that the encoders leave covers the base frames of the camera's
// lowest layer, and is not spent on FEC.
func (c *encodingControl) hasRoomForDuplicates(now eventloop.Time) bool {
	spare := c.uplink.steering.getVideoBudget(now) - c.getFallbackCost() - c.cost
	return spare >= c.uplink.tracks[0].Layers[0].Costs[0] && !c.hasRoomForFEC(now)
}

func (s *VideoStream) appendDuplicateNACK(compound []byte, now eventloop.Time) []byte {
	const maxFramesAhead = 3
	u, predictor := s.sender, &s.baseFrames
	if predictor.interval <= 0 {
		return compound
	}
	frameCount := int64((now.Sub(predictor.captureTime) + u.downlink.Estimator.GetMinRTT()/2 - duplicateMargin) / predictor.interval)
	sequence := predictor.sequence + frameCount*predictor.stride
	switch {
	case frameCount < 1 || frameCount > maxFramesAhead:
		return compound
	case sequence != predictor.requestedSequence:
		predictor.requestedSequence, predictor.repeatTime = sequence, now.Add(requestRepeatDelay)
	case now >= predictor.repeatTime && u.downlink.Estimator.GetMinRTT() >= minRepeatedRTT:
		predictor.repeatTime = eventloop.Never
	default:
		return compound
	}
	return rtppacket.AppendNACK(compound, u.client.Config.Epoch.GetRTCPSSRC(), s.ssrc, []uint16{uint16(sequence)})
}

// appendDuplicateNACK requests every second packet, which with RED holds every frame.
func (m *Microphone) appendDuplicateNACK(compound []byte) []byte {
	const frameDuration = 20 * time.Millisecond
	u := m.uplink
	sequence := (m.sequences.GetHighest() + int64((u.downlink.Estimator.GetMinRTT()-duplicateMargin)/frameDuration)) &^ 1
	if !u.client.Config.Capabilities.HasAudioRED || sequence == m.duplicatedSequence {
		return compound
	}
	m.duplicatedSequence = sequence
	return rtppacket.AppendNACK(compound, u.client.Config.Epoch.GetRTCPSSRC(), m.ssrc, []uint16{uint16(sequence)})
}

// A fallback frame is requested once it is overdueMargin late, and again every overdueInterval up to maxOverdueTime.
const (
	overdueMargin   = 15 * time.Millisecond
	overdueInterval = 30 * time.Millisecond
	maxOverdueTime  = 250 * time.Millisecond
)

// pollOverdueFallback reports whether to request the next packets of the fallback stream. Each frame
// is one packet, so no gap shows its loss until the next frame.
func (u *Uplink) pollOverdueFallback(now eventloop.Time) bool {
	if !u.steering.isActive || now.Sub(u.overdueTime) < overdueInterval {
		return false
	}
	layer := &u.tracks[fallbackTrack].Layers[0]
	lateness := now.Sub(layer.captureTime) - layer.frameInterval - u.downlink.Estimator.GetMinRTT()/2
	if layer.stream == nil || lateness < overdueMargin || lateness > maxOverdueTime ||
		u.steering.lossTime < layer.PacketTime {
		return false
	}
	u.overdueTime = now
	return true
}

func (u *Uplink) appendOverdueNACK(compound []byte) []byte {
	stream, engine := u.streams[fallbackTrack][0], u.engine
	next := uint16(stream.sequences.GetHighest() + 1)
	engine.Sequences = append(engine.Sequences[:0], next, next+1)
	return rtppacket.AppendNACK(compound, u.client.Config.Epoch.GetRTCPSSRC(), stream.ssrc, engine.Sequences)
}
