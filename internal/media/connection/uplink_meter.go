package connection

import (
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// UplinkMeter finds the uplink's losses in the gaps of sequence numbers.
type UplinkMeter struct {
	Meter
	// Firefox's audio has no transport sequence numbers, so its RTP sequence numbers count instead.
	transportSequences, audioSequences rtppacket.Unwrapper
}

// AddPacket counts a packet of size bytes. isOverflowing means that it has waited in a full socket of the node.
func (m *UplinkMeter) AddPacket(header *rtppacket.Header, size int, isOverflowing bool) {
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
	if highest == 0 || isOverflowing {
		sentCount = min(sentCount, 1)
	}
	m.AddArrival(int(sentCount), size)
}
