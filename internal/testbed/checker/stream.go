package checker

import (
	"errors"
	"fmt"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/truth"
)

// videoStream checks promise 2 on the packets of one video SSRC.
type videoStream struct {
	hasPacket    bool
	nextSequence uint16
	// nodeGapCount is the node's gapCount at the previous packet.
	nodeGapCount int
	// isResynchronizing suspends the checks after a violation or a loss before
	// the link, until the next frame of the base temporal layer.
	isResynchronizing bool

	frame      frameAssembly
	references referenceTracker
	headers    vp8Headers
}

// frameAssembly is the frame whose packets are passing.
type frameAssembly struct {
	isOpen, hasTag bool
	timestamp      uint32
	descriptor     descriptor
	prefix         [truth.MinVideoFrameSize]byte
	size           int
	tag            truth.VideoTag
}

type videoContext struct {
	recorder *Recorder
	node     *nodeTraffic
	slot     int
	at       time.Duration
}

func (s *videoStream) handlePacket(packet *rtp.Packet, context videoContext) TrafficKind {
	traffic, payloadType, payload := TrafficVideo, packet.PayloadType, packet.Payload
	if payloadType == profile.PayloadTypeVideoRED {
		payloadType, payload = findPrimaryBlock(payload)
	}
	if len(payload) == 0 {
		traffic = TrafficPadding
	} else if payloadType == profile.PayloadTypeULPFEC {
		traffic = TrafficFEC
	}

	isInOrder, err := s.checkSequence(packet.SequenceNumber, context.node)
	switch {
	case err != nil || !isInOrder:
	case traffic == TrafficVideo:
		err = s.handleMedia(packet, payloadType, payload, context)
	default:
		// A receiver needs consecutive sequence numbers within a frame.
		s.frame.isOpen = false
	}
	if err != nil {
		context.recorder.addViolation(PromiseDecodability, context.at, "slot %d of epoch %d, sequence %d: %v",
			context.slot, context.node.epoch, packet.SequenceNumber, err)
		s.isResynchronizing, s.frame.isOpen = true, false
	}
	return traffic
}

func (s *videoStream) checkSequence(sequence uint16, node *nodeTraffic) (isInOrder bool, err error) {
	missingCount, wasLossReported := int16(sequence-s.nextSequence), node.gapCount != s.nodeGapCount
	if s.hasPacket && missingCount < 0 {
		return false, nil
	}
	switch {
	case s.hasPacket && missingCount == 0:
	case wasLossReported:
		s.isResynchronizing, s.frame.isOpen = true, false
	case s.hasPacket:
		err = fmt.Errorf("the preceding %d sequence numbers were never sent", missingCount)
	}
	s.hasPacket, s.nextSequence, s.nodeGapCount = true, sequence+1, node.gapCount
	return true, err
}

func (s *videoStream) handleMedia(packet *rtp.Packet, payloadType uint8, payload []byte, context videoContext) error {
	descriptor, data, err := parseDescriptor(payloadType, payload, packet.Marker)
	if err != nil {
		return err
	}
	frame := &s.frame
	switch {
	case descriptor.isFirst:
		*frame = frameAssembly{isOpen: true, timestamp: packet.Timestamp, descriptor: descriptor}
	case !frame.isOpen && s.isResynchronizing:
		return nil
	case !frame.isOpen || frame.timestamp != packet.Timestamp || frame.descriptor.pictureID != descriptor.pictureID:
		return errors.New("the packet does not continue the frame of its predecessor")
	}
	copy(frame.prefix[min(frame.size, len(frame.prefix)):], data)
	frame.size += len(data)
	if !frame.hasTag && (frame.size >= len(frame.prefix) || descriptor.isLast) {
		if frame.tag, frame.hasTag = truth.ParseVideoTag(frame.prefix[:min(frame.size, len(frame.prefix))]); !frame.hasTag {
			return errors.New("the frame does not start with a valid tag")
		}
		if err := s.startFrame(); err != nil {
			return fmt.Errorf("%s: %w", describeFrame(frame.tag), err)
		}
	}
	if frame.isOpen && descriptor.isLast {
		return s.endFrame(context)
	}
	return nil
}

func (s *videoStream) startFrame() error {
	frame, tag := &s.frame, &s.frame.tag
	if s.isResynchronizing {
		if tag.TemporalLayer != 0 {
			frame.isOpen = false
			return nil
		}
		s.isResynchronizing = false
		s.references.assumeHistory(tag)
		s.headers.assumeHistory(frame)
		return nil
	}
	if err := s.references.admitFrame(tag); err != nil {
		return err
	}
	return s.headers.admitFrame(frame)
}

func (s *videoStream) endFrame(context videoContext) error {
	frame, tag, recorder := &s.frame, &s.frame.tag, context.recorder
	frame.isOpen = false
	if frame.size != tag.Size {
		return fmt.Errorf("%s ends after %d of its %d bytes", describeFrame(*tag), frame.size, tag.Size)
	}
	s.references.completeFrame(tag)
	s.headers.completeFrame(frame)
	if !recorder.checkSender(tag.Sender) {
		return nil
	}
	tile := recorder.getTile(tag.Sender, tag.Source)
	if tag.IsKeyframe {
		tile.Keyframes = append(tile.Keyframes, tag.CaptureAt)
	}
	if recorder.canBeOnTime(context.at-tag.CaptureAt, GetDeadline(tag.Source)) {
		tile.Forwarded.addFrame(tag.CaptureAt, GetStallThreshold(tag.Source))
	}
	return nil
}
