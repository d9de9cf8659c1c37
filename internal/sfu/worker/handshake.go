package worker

import (
	"bytes"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// maxEarlyPackets holds a fragmented ClientHello and its first retransmission.
const maxEarlyPackets = 4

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
	s.handshake = s.worker.config.Suite.StartHandshake(secure.HandshakeConfig{
		Role:              secure.RoleServer,
		RemoteFingerprint: s.description.RemoteFingerprint,
		Send: func(packet []byte) {
			if s.path.HasSelected {
				s.sendControl(s.path.Selected, packet)
			}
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

func (s *session) closeHandshake() {
	if s.handshake != nil {
		s.handshake.Close()
		s.handshake = nil
	}
}
