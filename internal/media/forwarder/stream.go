package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/fec"
	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/tune"
)

// maxHoldTime bounds how long a decodable frame waits for the repair of earlier
// frames that it does not need. Waiting keeps the frame rate and delays every receiver.
var maxHoldTime = tune.D("HOLD", 60)

// incomingStream is the RTP state of one media SSRC of a sender.
type incomingStream struct {
	ssrc      uint32
	clock     streamClock
	stats     rtppacket.ReceiveStats
	sequences rtppacket.Unwrapper
	missing   nack.Generator
}

func newIncomingStream(sender *uplink, ssrc uint32, clockRate int64, maxRepairAge time.Duration) incomingStream {
	return incomingStream{
		ssrc:  ssrc,
		clock: streamClock{sender: &sender.clock, rate: clockRate},
		// A sender resends a packet at most once a round trip, so asking more
		// often costs little and covers the loss of the request itself.
		missing: nack.Generator{Config: nack.Config{
			RetryInterval: 30 * time.Millisecond, MaxRequestCount: 30, MaxAge: maxRepairAge, MaxMissingCount: 200,
		}},
	}
}

// videoStream turns the packets of one video SSRC into decodable frames.
type videoStream struct {
	incomingStream

	sender *uplink
	track  *track
	// layer is the stream's simulcast index.
	layer       int
	payloadType uint8
	codec       codec
	assembler   assembler
	holdTimer   *eventloop.Timer
	// fec exists once the sender has sent a repair packet.
	fec *fec.Decoder
	// info is scratch space for handleMedia.
	info packetInfo
}

func newVideoStream(sender *uplink, source *track, layer int, ssrc uint32) *videoStream {
	engine := sender.participant.engine
	stream := &videoStream{
		incomingStream: newIncomingStream(sender, ssrc, profile.VideoClockRate, time.Second),
		sender:         sender, track: source, layer: layer, assembler: assembler{pool: &engine.pool},
	}
	stream.holdTimer = engine.loop.NewTimer(stream.releaseFrames)
	return stream
}

func (s *videoStream) close() {
	s.holdTimer.Stop()
	s.assembler.discardFrames(len(s.assembler.pending))
}

// handlePacket takes a packet of the stream. data is the packet as it arrived,
// or nil for a retransmission.
func (s *videoStream) handlePacket(now eventloop.Time, packet *rtppacket.Packet, data []byte) error {
	if packet.PayloadType != profile.PayloadTypeVideoRED || len(packet.Payload) == 0 {
		return s.handleMedia(now, packet)
	}
	var isValid bool
	if packet.PayloadType, packet.Payload, isValid = red.ParseVideo(packet.Payload); !isValid {
		return red.ErrTruncated
	}
	var err error
	if packet.PayloadType == profile.PayloadTypeULPFEC {
		if s.fec == nil {
			s.fec = &fec.Decoder{}
		}
		err = s.fec.AddRepair(&packet.Header, packet.Payload)
		packet.Payload = nil
	} else if s.fec != nil && data != nil {
		err = s.fec.AddMedia(data)
	}
	for err == nil {
		if err = s.handleMedia(now, packet); err != nil || s.fec == nil {
			break
		}
		recovered := s.fec.RecoverPacket()
		if recovered == nil {
			break
		}
		err = packet.Parse(recovered)
	}
	return err
}

func (s *videoStream) handleMedia(now eventloop.Time, packet *rtppacket.Packet) error {
	sequence := s.sequences.UnwrapSequence(packet.Sequence)
	if s.missing.HandlePacket(now, sequence) == nack.AfterGap {
		s.sender.hasNewLoss = true
	}
	if len(packet.Payload) == 0 {
		s.assembler.addEmptyPacket(sequence)
		s.releaseFrames()
		return nil
	}
	if packet.PayloadType != s.payloadType || s.codec == nil {
		replacement := newCodec(packet.PayloadType)
		if replacement == nil {
			return errUnknownPayloadType
		}
		s.assembler.discardFrames(len(s.assembler.pending))
		s.codec, s.payloadType = replacement, packet.PayloadType
	}
	s.info = packetInfo{frameInfo: frameInfo{layer: s.layer}}
	data, err := s.codec.parsePacket(packet, &s.info)
	if err != nil || sequence <= s.assembler.committedSequence {
		return err
	}
	timestamp := s.clock.handlePacket(s.sender.getSendTime(now), packet.Timestamp)
	s.track.handlePacket(now, s, &s.info)
	if s.assembler.addPacket(now, sequence, timestamp, &s.info, data) {
		s.releaseFrames()
	}
	return nil
}

// releaseFrames passes on each frame whose references have been passed on. It
// waits for a missing frame while later ones depend on it, and otherwise for
// maxHoldTime, after which it skips that frame for good.
func (s *videoStream) releaseFrames() {
	engine := s.sender.participant.engine
	now := engine.loop.Now()
	for index := 0; index < len(s.assembler.pending); index++ {
		candidate := s.assembler.pending[index]
		if candidate.completionTime == 0 {
			continue
		}
		result := s.codec.resolveFrame(candidate.frame, s.assembler.isContiguous(candidate))
		if !result.isNext && !result.isDecodable {
			continue
		}
		if deadline := candidate.completionTime.Add(maxHoldTime); !result.isNext && !candidate.frame.isKey && now < deadline {
			s.holdTimer.SetAt(deadline)
			return
		}
		f := s.assembler.takeFrame(index)
		index = -1
		s.missing.DiscardBelow(s.assembler.committedSequence + 1)
		if !result.isDecodable {
			s.codec.commitFrame(f, result)
			s.track.handleUndecodableFrame(now, f)
			engine.pool.putFrame(f)
			continue
		}
		f.id, f.stream = s.track.issueFrameID(), s
		f.captureTime = min(max(s.clock.getCaptureTime(f.timestamp), now.Add(-2*time.Second)), now)
		s.codec.commitFrame(f, result)
		s.track.handleFrame(now, f)
	}
}
