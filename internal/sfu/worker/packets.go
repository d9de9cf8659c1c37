package worker

import (
	"errors"

	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// getHeaderSize returns the bytes that the network adds to a datagram for destination.
func getHeaderSize(destination ice.Endpoint) int {
	// streamSize is TCP with timestamps and the RFC 4571 prefix.
	const udpSize, streamSize = 8, 34
	switch ipSize := ice.GetIPHeaderSize(destination.Address.Addr()); {
	case destination.TunnelHeaderSize != 0:
		return int(destination.TunnelHeaderSize)
	case destination.ConnectionID != 0:
		return ipSize + streamSize
	default:
		return ipSize + udpSize
	}
}

// getPacketOverhead returns the bytes that SRTP and the present path add to an RTP packet.
func (s *session) getPacketOverhead() int {
	destination := s.path.Selected
	if !s.path.HasSelected {
		destination, _ = s.agent.GetNominee()
	}
	return getHeaderSize(destination) + s.keys.GetRTPOverhead()
}

func (s *session) handleSRTP(source ice.Endpoint, kind secure.PacketKind, packet []byte) {
	if s.cipher == nil {
		if !s.holdEarlyMedia(source, kind, packet) && !s.relayStrayAudio(kind, packet) {
			s.worker.totals.Dropped.NotForwarding++
		}
		return
	}
	var plaintext []byte
	var err error
	if kind == secure.PacketRTP {
		plaintext, err = s.decryptRTP(packet)
	} else {
		plaintext, err = s.cipher.DecryptRTCP(s.worker.receiveBuffer, packet)
	}
	if err != nil {
		if errors.Is(err, secure.ErrReplay) {
			s.worker.totals.Dropped.Duplicate++
		} else {
			s.worker.totals.Dropped.Authentication++
		}
		return
	}
	s.confirmHandshake()
	s.agent.HandleMedia(source)
	s.checkInputGap()
	switch {
	case !s.limiter.admitPacket(s.worker.config.Loop.Now(), len(packet)):
		s.worker.totals.Dropped.RateLimited++
	case kind == secure.PacketRTP:
		s.participant.HandleRTP(plaintext)
		if s.isInherited && !s.hasFailed && s.participant.HasUnidentifiedMedia() {
			s.fail(errors.New("a video SSRC has no MID extension, and the previous owner replicated no binding for it"))
		}
	default:
		s.participant.HandleRTCP(plaintext)
	}
}

func (s *session) decryptRTP(packet []byte) ([]byte, error) {
	if s.isInherited && (!s.pollSwitch() || s.participant.WasSentBeforeTakeover(packet)) {
		return nil, secure.ErrReplay
	}
	plaintext, err := s.cipher.DecryptRTP(s.worker.receiveBuffer, packet)
	s.checkUnconfirmedIndex(packet, err == nil)
	return plaintext, err
}

// SendRTP implements forwarder.Output.
func (s *session) SendRTP(header, payload []byte) {
	packet, err := s.cipher.EncryptRTP(append(append(s.worker.sendBuffer, header...), payload...))
	s.worker.totals.RTPPacketsOut++
	s.sendEncrypted(packet, err == nil && s.nonces.admitRTP(packet))
}

// SendRTCP implements forwarder.Output.
func (s *session) SendRTCP(plaintext []byte) {
	packet, err := s.cipher.EncryptRTCP(append(s.worker.sendBuffer, plaintext...))
	s.sendEncrypted(packet, err == nil && s.nonces.admitRTCP(packet))
}

func (s *session) sendEncrypted(packet []byte, isSafe bool) {
	if !isSafe {
		s.worker.totals.Dropped.UnsafeToSend++
	} else if s.isConnected {
		s.worker.sendDatagram(s.path.Selected, packet)
	} else if nominee, isFound := s.agent.GetNominee(); isFound {
		s.worker.sendDatagram(nominee, packet)
	}
}

// SendSTUN implements ice.Listener.
func (s *session) SendSTUN(destination ice.Endpoint, packet []byte) {
	s.sendControl(destination, packet)
}

func (s *session) sendControl(destination ice.Endpoint, packet []byte) {
	if s.participant == nil || s.participant.AdmitControlBytes(len(packet)+getHeaderSize(destination)) {
		s.worker.sendDatagram(destination, packet)
	}
}
