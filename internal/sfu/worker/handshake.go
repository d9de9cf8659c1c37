package worker

import (
	"bytes"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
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

// handleDTLS keeps a flight that overtakes the whole answer or the first check's response.
func (s *session) handleDTLS(packet []byte) {
	switch {
	case s.canContinueHandshake():
		s.handshake.HandlePacket(packet)
	case (s.handshake != nil || s.needsHandshake()) && len(s.earlyPackets) < maxEarlyPackets:
		s.earlyPackets = append(s.earlyPackets, bytes.Clone(packet))
	}
}

func (s *session) canContinueHandshake() bool {
	return s.handshake != nil && !s.description.IsAnswerPartial
}

// advanceHandshake follows each change of the description or of the path.
func (s *session) advanceHandshake() {
	s.startHandshakeIfReady()
	if s.handshake != nil && s.cipher == nil && !s.hasPrefetched && s.description.Rights.CanSubscribe {
		s.room.media.PrefetchKeyframes(s.description.Subscription.Tiles)
		s.hasPrefetched = len(s.description.Subscription.Tiles) > 0
	}
	if s.canContinueHandshake() {
		packets := s.earlyPackets
		s.earlyPackets = nil
		for _, packet := range packets {
			s.handleDTLS(packet)
		}
	}
}

func (s *session) needsHandshake() bool {
	return !s.isInherited && !s.hasFailed && s.cipher == nil && s.handshake == nil
}

// handleCheck takes the source of an authentic ICE check.
func (s *session) handleCheck(source ice.Endpoint) {
	s.checkSource = source
	s.advanceHandshake()
}

// startHandshakeIfReady waits for a selected path, which implies that the answer has arrived, so that no
// certificate goes to an unverified address. A ClientHello is hardly larger than a check, and need not wait.
func (s *session) startHandshakeIfReady() {
	role, isReady := secure.RoleServer, s.path.HasSelected
	if s.description.Capabilities.IsDTLSPassive {
		role, isReady = secure.RoleClient, s.checkSource.Address.IsValid()
	}
	if !isReady || !s.needsHandshake() {
		return
	}
	s.flight.timer = s.worker.config.Loop.NewTimer(s.sendFlight)
	s.handshake = s.worker.config.Suite.StartHandshake(secure.HandshakeConfig{
		Role:              role,
		RemoteFingerprint: s.description.RemoteFingerprint,
		Send: func(packet []byte) {
			s.flight.packet, s.flight.remainingCount = bytes.Clone(packet), 1
			// Only the first transmissions are repeated, so a client that never answers costs no more.
			s.flight.sentCount++
			if s.flight.sentCount <= maxRepeatedFlights {
				s.flight.remainingCount += flightRepeatCount
			}
			s.sendFlight()
		},
		HandleEarlyKeys: s.handleKeys,
		HandleResult:    s.handleHandshakeResult,
	})
}

func (s *session) handleHandshakeResult(keys secure.Keys, err error) {
	if err != nil {
		s.fail(err)
		return
	}
	if s.cipher == nil {
		s.handleKeys(keys)
	}
	if s.isInFalseStart() {
		s.confirmHandshake()
	}
}

func (s *session) handleKeys(keys secure.Keys) {
	if s.description.Capabilities.IsDTLSPassive {
		keys = keys.SwapRoles()
	}
	s.startMedia(keys, nil, nil)
}

// isInFalseStart reports whether the node sends media although the client may still reject the handshake.
func (s *session) isInFalseStart() bool {
	return s.handshake != nil && s.cipher != nil && s.description.Capabilities.IsDTLSPassive
}

// confirmHandshake records that the client has the keys, and so needs no further DTLS flight.
func (s *session) confirmHandshake() {
	if s.isInFalseStart() {
		s.HandleReplicaChange()
	}
	s.closeHandshake()
}

func (s *session) sendFlight() {
	switch {
	case s.path.HasSelected:
		s.sendControl(s.path.Selected, s.flight.packet)
	case s.flight.sentCount == 1:
		s.sendControl(s.checkSource, s.flight.packet)
	}
	s.flight.timer.Stop()
	s.flight.remainingCount--
	if s.flight.remainingCount > 0 {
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
