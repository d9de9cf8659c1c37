package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// uplinkMeter finds the uplink's losses in the gaps of sequence numbers.
type uplinkMeter struct {
	connection.Meter
	// Firefox's audio has no transport sequence numbers, so its RTP sequence numbers count instead.
	transportSequences, audioSequences rtppacket.Unwrapper
}

// addPacket counts a packet of size bytes that has waited inputDelay in the node's socket.
func (m *uplinkMeter) addPacket(header *rtppacket.Header, size int, inputDelay time.Duration) {
	sequences, sequence := &m.transportSequences, header.TransportSequence
	if !header.HasExtension(profile.ExtensionTransportSequence) {
		if header.PayloadType != profile.PayloadTypeOpus && header.PayloadType != profile.PayloadTypeAudioRED {
			return
		}
		sequences, sequence = &m.audioSequences, header.Sequence
	}
	highest := sequences.GetHighest()
	sentCount := max(sequences.UnwrapSequence(sequence)-highest, 0)
	// A gap behind a full socket is the node's own loss.
	if highest == 0 || inputDelay > overflowDelay {
		sentCount = min(sentCount, 1)
	}
	m.AddArrival(int(sentCount), size)
}
