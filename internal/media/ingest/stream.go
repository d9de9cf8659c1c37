package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/assembly"
	"github.com/curvato/steadycall/internal/media/capture"
	videocodec "github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/fec"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxHoldTime bounds how long a decodable frame waits for the repair of earlier
// frames that it does not need. Waiting keeps the frame rate and delays every receiver.
const maxHoldTime = 60 * time.Millisecond

// A sender resends a packet at most once a round trip, so a request every minNACKInterval costs little, and covers
// the loss of the request itself.
const minNACKInterval = 30 * time.Millisecond

// layerTimeout is the silence after which a spatial layer no longer keeps missing packets requested.
const layerTimeout = 500 * time.Millisecond

// maxGapTicks bounds the capture time, in RTP ticks, across which a frame continues a stream that has missed packets. Over a longer
// gap a codec's counters may have wrapped, and would name a wrong reference: VP8's TL0PICIDX does after 4.3 s at 60 frames a second.
const maxGapTicks = 4 * profile.VideoClockRate

// The search for a frame's start requests startRequestCount packets each round trip, until it is
// maxStartDistance packets behind the stream. A frame that starts earlier is probably not the keyframe.
const (
	startRequestCount = 3
	maxStartDistance  = 12
)

// incomingStream is the RTP state of one media SSRC of a sender.
type incomingStream struct {
	ssrc      uint32
	Clock     capture.Clock
	stats     rtppacket.ReceiveStats
	sequences rtppacket.Unwrapper
	missing   nack.Generator
	// lostCount is the cumulative loss at the last receiver report, and reportedLostCount what reports have shown of it.
	lostCount, reportedLostCount int32
	// firstTimestamp and firstPacketTime are those of the node's first video packet that was not a retransmission, or 0.
	firstTimestamp  uint32
	firstPacketTime eventloop.Time
	// relayedTimestamp is that of the newest packet of a mirror on another node.
	relayedTimestamp uint32
}

func newIncomingStream(sender *Uplink, ssrc uint32, clockRate int64, maxRepairAge time.Duration) incomingStream {
	return incomingStream{
		ssrc:  ssrc,
		Clock: capture.Clock{Sender: &sender.clock, Rate: clockRate},
		missing: nack.Generator{Config: nack.Config{
			RetryInterval: minNACKInterval, MaxRequestCount: 30, MaxAge: maxRepairAge, MaxMissingCount: 200,
		}},
	}
}

// VideoStream turns the packets of one video SSRC into decodable frames.
type VideoStream struct {
	incomingStream

	sender *Uplink
	track  *Track
	// layer is the stream's simulcast index.
	layer       int
	payloadType uint8
	codec       frames.Codec
	// assemblers has one entry for each spatial layer seen, so that a loss in one does not hold up another.
	assemblers []assembly.Assembler
	holdTimer  *eventloop.Timer
	// fec exists once the sender has sent a repair packet.
	fec *fec.Decoder
	// lowestSequence is the lowest that was received or requested before the track's first frame, or 0.
	lowestSequence int64
	// firstOriginalSequence is that of the first packet that was not a retransmission, or 0.
	firstOriginalSequence int64
	// committedTimestamp is that of the latest frame that was forwarded or skipped.
	committedTimestamp int64
	// latestTimestamp is that of the latest original packet with a payload. latestSendTime is the absolute send time of the first that had it.
	latestTimestamp, latestSendTime uint32
	baseFrames                      baseFramePredictor
	// hasNewPacket is set by each packet that is no duplicate, until LabelPacket.
	hasNewPacket bool
	// info is scratch space for handleMedia.
	info frames.PacketInfo
	// overflowTime is when pollOverflow last abandoned the repair of the stream.
	overflowTime eventloop.Time
}

func newVideoStream(sender *Uplink, source *Track, layer int, ssrc uint32) *VideoStream {
	engine := sender.engine
	stream := &VideoStream{
		incomingStream: newIncomingStream(sender, ssrc, profile.VideoClockRate, time.Second),
		sender:         sender, track: source, layer: layer, assemblers: []assembly.Assembler{assembly.NewAssembler(&engine.Pools)},
	}
	stream.holdTimer = engine.Loop.NewTimer(stream.releaseFrames)
	return stream
}

func (s *VideoStream) close() {
	s.holdTimer.Stop()
	s.discardFrames()
}

func (s *VideoStream) discardFrames() {
	for index := range s.assemblers {
		s.assemblers[index].DiscardFrames(len(s.assemblers[index].Pending))
	}
}

// HandlePacket takes a packet of the stream. data is the packet as it arrived,
// or nil for a retransmission.
func (s *VideoStream) handlePacket(now eventloop.Time, packet *rtppacket.Packet, data []byte) error {
	if data == nil && s.mayPrecedeTakeover(packet.Sequence) {
		return nil
	}
	if data != nil && s.firstOriginalSequence == 0 {
		s.firstOriginalSequence = s.sequences.UnwrapSequence(packet.Sequence)
		if s.firstPacketTime == 0 {
			s.recordFirstPacket(now, packet.Timestamp)
		}
	}
	if data != nil && len(packet.Payload) > 0 && packet.Timestamp != s.latestTimestamp && packet.HasExtension(profile.ExtensionAbsoluteSendTime) {
		s.latestTimestamp, s.latestSendTime = packet.Timestamp, packet.AbsoluteSendTime
	}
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

// mayPrecedeTakeover reports whether a retransmission was not requested, and may repeat what an earlier owner has forwarded.
// Browsers probe their uplink with such packets. One that holds a whole keyframe would take the picture back in time.
func (s *VideoStream) mayPrecedeTakeover(sequence uint16) bool {
	if !s.sender.isInherited {
		return false
	}
	unwrapped := rtppacket.UnwrapSequence(s.sequences.GetHighest(), sequence)
	return s.firstOriginalSequence == 0 || unwrapped < s.firstOriginalSequence && !s.missing.IsMissing(unwrapped)
}

func (s *VideoStream) handleMedia(now eventloop.Time, packet *rtppacket.Packet) error {
	sequence := s.sequences.UnwrapSequence(packet.Sequence)
	outcome := s.missing.HandlePacket(now, sequence)
	s.hasNewPacket = s.hasNewPacket || outcome != nack.Old
	switch outcome {
	case nack.AfterGap:
		s.sender.hasNewLoss = true
		s.pollOverflow(now)
	case nack.Repaired:
		s.sender.client.SizeLimits.Uplink.RecordRandomLoss(now)
	default:
	}
	data, err := s.parsePayload(packet, sequence)
	if err != nil {
		return err
	}
	if s.track.FrameTime == 0 && s.layer == 0 && len(data) > 0 {
		s.requestKeyframeStart(now, sequence)
	}
	// A late packet can close a gap in any layer.
	canRelease := outcome != nack.InOrder || len(data) == 0
	for index := range s.assemblers {
		assembler := &s.assemblers[index]
		if len(data) == 0 || index != s.info.Spatial {
			assembler.AddEmptyPacket(now, sequence)
		} else if sequence > assembler.CommittedSequence {
			timestamp := s.Clock.HandlePacket(s.sender.GetSendTime(now), packet.Timestamp)
			s.track.handlePacket(now, s, &s.info)
			if s.info.IsKey {
				s.discardSupersededRequests(sequence)
			}
			canRelease = assembler.AddPacket(now, sequence, timestamp, &s.info, data) || canRelease
			if s.track.IsScreen() && s.track.isPublished {
				s.track.handleScreenPacket(now, &s.info, assembler.IsGrowingOldest(sequence))
			} else if s.info.Layer > 0 && s.track.isPublished && assembler.IsGrowingKeyframe(now, sequence, maxKeyframeTransferTime) {
				s.track.Layers[s.info.Layer].handleKeyframeGrowth(now)
			}
		}
	}
	if canRelease {
		s.releaseFrames()
	}
	return nil
}

// requestKeyframeStart requests the packets before a stream's earliest one, if that is not the start of
// its frame. After a takeover they are probably the start of the keyframe, and no gap shows their loss.
func (s *VideoStream) requestKeyframeStart(now eventloop.Time, sequence int64) {
	if s.lowestSequence != 0 && sequence > s.lowestSequence {
		return
	}
	// A keyframe of the fallback stream is one packet, so its loss leaves only whole delta frames.
	mayFollowKeyframe := s.lowestSequence == 0 && s.track.IsFallback() && !s.info.IsKey
	if s.lowestSequence = sequence; (!s.info.IsFirst || mayFollowKeyframe) && s.sequences.GetHighest()-sequence < maxStartDistance {
		s.missing.AddPredecessors(now, sequence, startRequestCount)
		s.lowestSequence -= startRequestCount
		s.sender.hasNewLoss = true
	}
}

// parsePayload fills s.info and returns the packet's part of a frame, if any. The newest packet selects the codec.
func (s *VideoStream) parsePayload(packet *rtppacket.Packet, sequence int64) ([]byte, error) {
	if len(packet.Payload) == 0 {
		return nil, nil
	}
	engine := s.sender.engine
	if packet.PayloadType != s.payloadType || s.codec == nil {
		kind, isVideo := videocodec.ParsePayloadType(packet.PayloadType)
		if !isVideo {
			return nil, errUnknownPayloadType
		}
		if s.codec != nil && sequence < s.sequences.GetHighest() {
			return nil, nil
		}
		s.discardFrames()
		s.codec, s.payloadType, s.assemblers = frames.NewCodec(kind, &engine.Pool), packet.PayloadType, s.assemblers[:1]
	}
	s.info = frames.PacketInfo{Info: frames.Info{Layer: s.layer}, DependencyDescriptor: packet.DependencyDescriptor}
	s.info.IsCached = packet.HasExtension(profile.ExtensionCached) && s.track.IsScreen()
	data, err := s.codec.ParsePacket(packet, &s.info)
	for err == nil && len(data) > 0 && len(s.assemblers) <= s.info.Spatial {
		s.assemblers = append(s.assemblers, assembly.NewAssembler(&engine.Pools))
	}
	return data, err
}

// releaseFrames releases the frames of each layer, lowest first, and stops
// requesting the packets that no layer waits for.
func (s *VideoStream) releaseFrames() {
	now := s.sender.engine.Loop.Now()
	committedSequence := s.sequences.GetHighest()
	for index := range s.assemblers {
		assembler := &s.assemblers[index]
		s.releaseLayer(now, assembler)
		if index == 0 || now.Sub(assembler.PacketTime) < layerTimeout {
			committedSequence = min(committedSequence, assembler.CommittedSequence)
		}
	}
	s.missing.DiscardBelow(committedSequence + 1)
}

// releaseLayer passes on each frame whose references have been passed on. It
// waits for a missing frame while later ones depend on it, and otherwise for
// maxHoldTime, after which it skips that frame for good.
func (s *VideoStream) releaseLayer(now eventloop.Time, assembler *assembly.Assembler) {
	for index := 0; index < len(assembler.Pending); index++ {
		candidate := assembler.Pending[index]
		if candidate.CompletionTime == 0 {
			continue
		}
		isContiguous := assembler.IsContiguous(candidate)
		if !isContiguous && !candidate.Frame.IsKey && candidate.Frame.Timestamp-s.committedTimestamp > maxGapTicks {
			// No repair comes this late. A layer that only counts as blocked has no receivers, so nothing would request its keyframe.
			if candidate.Frame.Temporal == 0 {
				s.track.handleUndecodableFrame(now, candidate.Frame)
			}
			continue
		}
		result := s.codec.ResolveFrame(candidate.Frame, isContiguous)
		if !result.IsNext && !result.IsDecodable {
			continue
		}
		if deadline := candidate.CompletionTime.Add(maxHoldTime); !result.IsNext && !candidate.Frame.IsKey && !s.track.IsFallback() && now < deadline {
			s.holdTimer.SetNoLaterThan(deadline)
			return
		}
		if isLiveKey := candidate.Frame.IsKey && !candidate.Frame.IsCached; isLiveKey && s.wasOvertakenBeforeTakeover(candidate) {
			result.IsDecodable = false
		} else if isLiveKey && now < s.getKeyframeHoldDeadline(candidate) {
			s.holdTimer.SetNoLaterThan(s.getKeyframeHoldDeadline(candidate))
			continue
		}
		f := assembler.TakeFrame(index)
		index, s.committedTimestamp = -1, f.Timestamp
		if !result.IsDecodable {
			s.codec.CommitFrame(f, result)
			s.track.handleUndecodableFrame(now, f)
			s.sender.engine.Pool.PutFrame(f)
			continue
		}
		f.ID, f.Clock, f.Codec = s.track.issueFrameID(), &s.Clock, s.codec
		f.MemberID, f.IsScreen = s.track.ID.MemberID, s.track.IsScreen()
		f.CaptureTime = min(max(s.Clock.GetCaptureTime(f.Timestamp), now.Add(-2*time.Second)), now)
		s.codec.CommitFrame(f, result)
		if f.Temporal == 0 {
			s.baseFrames.addFrame(f.CaptureTime, assembler.CommittedSequence)
		}
		if s.sender.activity != nil && !f.IsCached {
			s.sender.activity.addPicture(s, f.CaptureTime, isContiguous)
		}
		s.track.handleFrame(now, f)
	}
}
