package worker

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/forwarder"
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
	// inputTime is that of the latest authentic packet, or of the start of the media.
	inputTime eventloop.Time
	// refusalCounts has, by SSRC, the inherited streams whose index may be older than maxInputGap, until one of their packets is accepted.
	refusalCounts map[uint32]int
}

// newInputGap does not fail a session with an old replica, which is also that of a member who has been muted.
func newInputGap(now eventloop.Time, indexes []secure.StreamIndex, replica *forwarder.Replica) inputGap {
	gap := inputGap{inputTime: now}
	if replica != nil && (replica.LatestArrivalTime == 0 || now.Sub(replica.LatestArrivalTime) > maxInputGap) {
		gap.refusalCounts = map[uint32]int{}
		for _, index := range indexes {
			gap.refusalCounts[index.SSRC] = 0
		}
	}
	return gap
}

// checkInputGap takes an authentic packet, and fails the session if that ends a gap and the client has ever sent RTP.
func (s *session) checkInputGap() {
	now := s.worker.config.Loop.Now()
	if gap := now.Sub(s.inputGap.inputTime); gap > maxInputGap && !s.hasFailed && len(s.participant.GetReplica().Uplinks) > 0 {
		s.fail(fmt.Errorf("no packet has arrived for %s, so the sequence numbers are ambiguous", gap.Round(time.Second)))
	}
	s.inputGap.inputTime = now
}

// checkInheritedIndex takes the outcome of an RTP packet's decryption, and fails the session if an old index refuses its stream.
func (s *session) checkInheritedIndex(packet []byte, isAccepted bool) {
	const ssrcOffset, ssrcEnd = 8, 12
	counts := s.inputGap.refusalCounts
	if len(counts) == 0 || len(packet) < ssrcEnd || s.hasFailed {
		return
	}
	ssrc := binary.BigEndian.Uint32(packet[ssrcOffset:])
	switch count, isUnconfirmed := counts[ssrc]; {
	case !isUnconfirmed:
	case isAccepted:
		delete(counts, ssrc)
	case count < maxRefusalCount:
		counts[ssrc]++
	default:
		s.fail(fmt.Errorf("the replicated index of SSRC %d is too old for its packets", ssrc))
	}
}
