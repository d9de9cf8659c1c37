package worker

import (
	"bytes"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/transport/secure"
)

const (
	// maxEarlyPackets holds a fragmented ClientHello and its first retransmission.
	maxEarlyPackets = 4
	// An unanswered flight is sent again flightRepeatCount times, flightRepeatInterval apart, ahead
	// of DTLS's own retransmission. A shorter interval repairs a loss sooner, and
	// sends more needless copies, of up to 720 bytes, within a round trip.
	flightRepeatInterval = 40 * time.Millisecond
	flightRepeatCount    = 3
	// maxRepeatedFlights covers the node's two flights and three retransmissions.
	maxRepeatedFlights = 5
)

// flightRepeater holds the latest datagram of a handshake, which is a whole flight.
// The client's replay protection discards the copies of one that has arrived.
type flightRepeater struct {
	packet                    []byte
	sentCount, remainingCount int
	timer                     *eventloop.Timer
}

// handleDTLS keeps a ClientHello that overtakes the answer or the first check's response.
func (s *session) handleDTLS(packet []byte) {
	switch {
	case s.handshake != nil:
		s.handshake.HandlePacket(packet)
	case s.needsHandshake() && len(s.earlyPackets) < maxEarlyPackets:
		s.earlyPackets = append(s.earlyPackets, bytes.Clone(packet))
		s.startHandshakeIfReady()
	}
}

func (s *session) needsHandshake() bool {
	return !s.isInherited && !s.hasFailed && s.cipher == nil && s.handshake == nil
}

// startHandshakeIfReady waits for a selected path, so that no flight goes to an
// unverified address. A selected path implies that the answer has arrived.
func (s *session) startHandshakeIfReady() {
	if !s.needsHandshake() || !s.path.HasSelected {
		return
	}
	s.flight.timer = s.worker.config.Loop.NewTimer(s.sendFlight)
	s.handshake = s.worker.config.Suite.StartHandshake(secure.HandshakeConfig{
		Role:              secure.RoleServer,
		RemoteFingerprint: s.description.RemoteFingerprint,
		Send: func(packet []byte) {
			s.flight.packet, s.flight.remainingCount = bytes.Clone(packet), 1
			// Only the first transmissions are repeated, so a client that never answers costs no more.
			if s.flight.sentCount++; s.flight.sentCount <= maxRepeatedFlights {
				s.flight.remainingCount += flightRepeatCount
			}
			s.sendFlight()
		},
		HandleResult: func(keys secure.Keys, err error) {
			if err != nil {
				s.fail(err)
			} else {
				s.startMedia(keys, nil, nil)
			}
		},
	})
	packets := s.earlyPackets
	s.earlyPackets = nil
	for _, packet := range packets {
		s.handleDTLS(packet)
	}
}

func (s *session) sendFlight() {
	if s.path.HasSelected {
		s.sendControl(s.path.Selected, s.flight.packet)
	}
	s.flight.timer.Stop()
	if s.flight.remainingCount--; s.flight.remainingCount > 0 {
		s.flight.timer.SetAfter(flightRepeatInterval)
	}
}

func (s *session) closeHandshake() {
	if s.handshake != nil {
		s.flight.timer.Stop()
		s.flight = flightRepeater{}
		s.handshake.Close()
		s.handshake = nil
	}
}
