package worker

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// A client keeps numbering its packets through an outage. After 32,768 of them, SRTP and the
// forwarder take each further one for an old one, and only a new session restores the stream.
const (
	// maxInputGap covers a stream of 800 packets a second. With a shorter one, more outages end with a new session.
	maxInputGap = 40 * time.Second
	// maxRefusalCount exceeds the duplicates that a network delivers.
	maxRefusalCount = 10
)

// inputGap detects that the uplink's sequence numbers may have become ambiguous.
type inputGap struct {
	// inputTime is that of the latest authentic packet, STUN included, or of the start of the media.
	inputTime eventloop.Time
	// idleStartTime is that of the latest SRTP or SRTCP packet, or of the latest listing of unconfirmedStreams.
	idleStartTime eventloop.Time
	// outage is the duration of a gap of over maxInputGap in all input since the latest SRTP or SRTCP packet, or 0.
	outage time.Duration
	// unconfirmedStreams has, by SSRC, the streams whose index may be older than maxInputGap, until a packet continues them.
	unconfirmedStreams map[uint32]*unconfirmedStream
}

type unconfirmedStream struct {
	sequence uint16
	// isInherited means that the forwarder has no sequence number of the stream, and accepts any.
	isInherited  bool
	refusalCount int
}

// newInputGap does not fail a session with an old replica, which is also that of a member who has been muted.
func newInputGap(now eventloop.Time, indexes []secure.StreamIndex, replica *forwarder.Replica) inputGap {
	gap := inputGap{inputTime: now, idleStartTime: now}
	if replica != nil && (replica.LatestArrivalTime == 0 || now.Sub(replica.LatestArrivalTime) > maxInputGap) {
		gap.markUnconfirmed(indexes, true)
	}
	return gap
}

func (g *inputGap) markUnconfirmed(indexes []secure.StreamIndex, isInherited bool) {
	g.unconfirmedStreams = make(map[uint32]*unconfirmedStream, len(indexes))
	for _, index := range indexes {
		// An SSRC that has sent only RTCP may start at any sequence number.
		if index.Index != 0 {
			g.unconfirmedStreams[index.SSRC] = &unconfirmedStream{sequence: uint16(index.Index), isInherited: isInherited}
		}
	}
}

func (g *inputGap) recordInput(now eventloop.Time) {
	if gap := now.Sub(g.inputTime); gap > maxInputGap {
		g.outage = gap
	}
	g.inputTime = now
}

// recordSTUN takes an authentic check or response. A client that sends nothing else is idle, or its path drops media:
// only its next sequence numbers tell which.
func (s *session) recordSTUN() {
	if s.cipher == nil {
		return
	}
	gap, now := &s.inputGap, s.worker.config.Loop.Now()
	gap.recordInput(now)
	if now.Sub(gap.idleStartTime) > maxInputGap {
		gap.idleStartTime = now
		gap.markUnconfirmed(s.cipher.GetInboundIndexes(), false)
	}
}

// checkInputGap takes an authentic SRTP or SRTCP packet, and fails the session if that follows an outage and the client has ever sent RTP.
func (s *session) checkInputGap() {
	gap, now := &s.inputGap, s.worker.config.Loop.Now()
	gap.recordInput(now)
	if gap.outage > 0 && !s.hasFailed && len(s.participant.GetReplica().Uplinks) > 0 {
		s.fail(fmt.Errorf("no packet has arrived for %s, so the sequence numbers are ambiguous", gap.outage.Round(time.Second)))
	}
	gap.idleStartTime, gap.outage = now, 0
}

// checkUnconfirmedIndex takes the outcome of an RTP packet's decryption, and fails the session if an old index refuses its stream.
func (s *session) checkUnconfirmedIndex(packet []byte, isAccepted bool) {
	const sequenceOffset, ssrcOffset, ssrcEnd = 2, 8, 12
	streams := s.inputGap.unconfirmedStreams
	if len(streams) == 0 || len(packet) < ssrcEnd || s.hasFailed {
		return
	}
	sequence, ssrc := binary.BigEndian.Uint16(packet[sequenceOffset:]), binary.BigEndian.Uint32(packet[ssrcOffset:])
	switch stream := streams[ssrc]; {
	case stream == nil:
	case isAccepted && (stream.isInherited || int16(sequence-stream.sequence) > 0):
		delete(streams, ssrc)
	case stream.refusalCount < maxRefusalCount:
		stream.refusalCount++
	default:
		s.fail(fmt.Errorf("the index of SSRC %d is too old for its packets", ssrc))
	}
}
