package worker

import (
	"bytes"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// A client that gets no response for 5 s selects a standby's pair, although its uplink may work. The standby passes its audio to the owner.
const (
	// The packets cross both nodes' control loops. A session may relay one voice with its redundancy, and a worker about ten.
	maxSessionStrayBitrate, maxWorkerStrayBitrate = 200 * bwe.Kbps, bwe.Mbps
	maxStrayBurst                                 = 200 * time.Millisecond
)

// relayStrayAudio reports whether it has passed on a packet that this session cannot decrypt.
func (s *session) relayStrayAudio(kind secure.PacketKind, packet []byte) bool {
	w, now := s.worker, s.worker.config.Loop.Now()
	if s.room.isOwner() || kind != secure.PacketRTP || !isAudio(packet) ||
		s.strayPacer.GetBacklog(now) >= maxStrayBurst || w.strayPacer.GetBacklog(now) >= maxStrayBurst {
		return false
	}
	size := max(len(packet), minChargedSize)
	s.strayPacer.Charge(now, size, maxSessionStrayBitrate)
	w.strayPacer.Charge(now, size, maxWorkerStrayBitrate)
	w.config.Emit(mediaplane.StrayAudio{Key: s.description.Key, Packet: bytes.Clone(packet)})
	return true
}

// isAudio reads the payload type of an RTP packet, which SRTP does not encrypt.
func isAudio(packet []byte) bool {
	payloadType := packet[1] & 0x7f
	return payloadType == profile.PayloadTypeOpus || payloadType == profile.PayloadTypeAudioRED
}

func (w *Worker) handleStrayAudio(audio mediaplane.StrayAudio) {
	s := w.findSession(audio.Key)
	if s == nil || s.cipher == nil || len(audio.Packet) > MaxPacketSize {
		return
	}
	if plaintext, err := s.decryptRTP(audio.Packet); err == nil {
		s.checkInputGap()
		s.participant.HandleRelayedAudio(plaintext)
	}
}
