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
	// maxEarlyMediaPackets holds the start of a first keyframe. More would cost memory during each handshake.
	maxEarlyMediaPackets = 32
	// An unanswered flight is sent again flightRepeatCount times, flightRepeatInterval apart, ahead
	// of DTLS's own retransmission. A shorter interval repairs a loss sooner, and
	// sends more needless copies, of up to 720 bytes, within a round trip.
	flightRepeatInterval = 40 * time.Millisecond
	flightRepeatCount    = 3
	// maxRepeatedFlights covers the node's two flights and three retransmissions.
	maxRepeatedFlights = 5
	// After a False Start the client's deadlines run for a round trip before its feedback lets the beacons confirm
	// delivery. Above maxFalseStartRoundTrip, that would cause a rejoin.
	maxFalseStartRoundTrip = 400 * time.Millisecond
)

// flightRepeater holds the progress of a handshake and its latest datagram, which is a whole flight.
// The client's replay protection discards the copies of one that has arrived.
type flightRepeater struct {
	packet                    []byte
	sentCount, remainingCount int
	timer                     *eventloop.Timer
	// hasPrefetched means that the handshake has requested the keyframes of its tiles.
	hasPrefetched bool
	// keys wait for the start of media.
	keys *secure.Keys
	// isComplete means that the client's Finished has arrived.
	isComplete bool
	// startTime is that of the handshake. allowsFalseStart means that a path was selected within maxFalseStartRoundTrip of it.
	startTime        eventloop.Time
	allowsFalseStart bool
}

// earlyMedia is an SRTP or SRTCP packet that has overtaken the end of the handshake.
type earlyMedia struct {
	source ice.Endpoint
	kind   secure.PacketKind
	packet []byte
}

// holdEarlyMedia reports whether it has kept packet. The client may have the keys before the node has the whole answer.
func (s *session) holdEarlyMedia(source ice.Endpoint, kind secure.PacketKind, packet []byte) bool {
	if s.handshake == nil || len(s.earlyMedia) == maxEarlyMediaPackets {
		return false
	}
	s.earlyMedia = append(s.earlyMedia, earlyMedia{source, kind, bytes.Clone(packet)})
	return true
}

// handleDTLS keeps a ClientHello that overtakes the answer or the first check's response.
func (s *session) handleDTLS(packet []byte) {
	switch {
	case s.handshake != nil:
		s.handshake.HandlePacket(packet)
	case s.needsHandshake() && len(s.earlyPackets) < maxEarlyPackets:
		s.earlyPackets = append(s.earlyPackets, bytes.Clone(packet))
		s.startHandshakeIfReady()
	default:
		s.worker.totals.Dropped.NotForwarding++
	}
}

func (s *session) needsHandshake() bool {
	return !s.isInherited && !s.hasFailed && s.cipher == nil && s.handshake == nil
}

// handleCheck takes the source of an authentic ICE check.
func (s *session) handleCheck(source ice.Endpoint) {
	s.checkSource = source
	s.startHandshakeIfReady()
}

// startHandshakeIfReady waits for a selected path, which implies that the answer has arrived, so that no
// certificate goes to an unverified address. A ClientHello is hardly larger than a check, and need not wait.
func (s *session) startHandshakeIfReady() {
	role, isReady := secure.RoleServer, s.path.HasSelected
	if s.description.Capabilities.IsDTLSPassive {
		role, isReady = secure.RoleClient, s.checkSource.Address.IsValid()
	}
	if !isReady {
		return
	}
	s.prefetchKeyframes()
	if !s.needsHandshake() {
		return
	}
	s.flight.startTime = s.worker.config.Loop.Now()
	s.flight.timer = s.worker.config.Loop.NewTimer(s.sendFlight)
	s.handshake = s.worker.config.Suite.StartHandshake(secure.HandshakeConfig{
		Role:              role,
		RemoteFingerprint: s.description.RemoteFingerprint,
		Send: func(packet []byte) {
			s.flight.packet, s.flight.remainingCount = bytes.Clone(packet), 1
			// Only the first transmissions are repeated, so a client that never answers costs no more.
			if s.flight.sentCount++; s.flight.sentCount <= maxRepeatedFlights {
				s.flight.remainingCount += flightRepeatCount
			}
			s.sendFlight()
		},
		HandleEarlyKeys: s.handleKeys,
		HandleResult:    s.handleHandshakeResult,
	})
	packets := s.earlyPackets
	s.earlyPackets = nil
	for _, packet := range packets {
		s.handleDTLS(packet)
	}
}

// prefetchKeyframes lets the senders' keyframes arrive during the handshake, once the tiles are known.
func (s *session) prefetchKeyframes() {
	if tiles := s.description.Subscription.Tiles; len(tiles) > 0 && !s.flight.hasPrefetched && s.cipher == nil &&
		!s.isInherited && !s.hasFailed && s.description.Rights.CanSubscribe {
		s.flight.hasPrefetched = true
		s.room.media.PrefetchKeyframes(tiles)
	}
}

func (s *session) handleHandshakeResult(keys secure.Keys, err error) {
	if err != nil {
		s.fail(err)
		return
	}
	if s.flight.isComplete = true; s.cipher == nil {
		s.handleKeys(keys)
	} else {
		s.confirmHandshake()
	}
}

func (s *session) handleKeys(keys secure.Keys) {
	s.flight.keys = &keys
	s.startMediaIfReady()
}

// isInFalseStart reports whether the node sends media, although the client may lack the last flight or reject it.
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

// handleFirstSelection sends a flight that has waited for the path. It must precede the media, which a client without keys discards.
func (s *session) handleFirstSelection() {
	if s.flight.sentCount > 1 {
		s.sendFlight()
	}
	s.flight.allowsFalseStart = s.worker.config.Loop.Now().Sub(s.flight.startTime) <= maxFalseStartRoundTrip
	s.startMediaIfReady()
}

// startMediaIfReady waits for the handshake's keys and for the whole answer.
func (s *session) startMediaIfReady() {
	if s.flight.keys == nil || s.description.IsAnswerPartial || !s.flight.isComplete && !s.flight.allowsFalseStart {
		return
	}
	keys, held := *s.flight.keys, s.earlyMedia
	s.flight.keys, s.earlyMedia = nil, nil
	if s.description.Capabilities.IsDTLSPassive {
		if keys = keys.SwapRoles(); s.flight.isComplete {
			s.closeHandshake()
		}
	}
	if s.startMedia(keys, nil, nil) {
		for _, media := range held {
			s.handleSRTP(media.source, media.kind, media.packet)
		}
	}
}

func (s *session) sendFlight() {
	switch {
	case s.path.HasSelected:
		s.sendControl(s.path.Selected, s.flight.packet)
	case s.flight.sentCount == 1:
		s.sendControl(s.checkSource, s.flight.packet)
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
