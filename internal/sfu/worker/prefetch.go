package worker

import (
	"encoding/binary"
	"unsafe"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/prefetch"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

const hotSessionSize = unsafe.Offsetof(session{}.description)

// lookahead holds the packets that have been announced and not yet prefetched.
type lookahead struct {
	// entries are those of endpointTable.cached for the packets' sources.
	entries  []**session
	sessions []*session
	packets  []forwarder.ExpectedPacket
}

// ExpectPacket announces a datagram that HandlePacket will get after the next PrefetchExpected.
// Both are optional and only save CPU time.
func (w *Worker) ExpectPacket(source ice.Endpoint, packet []byte) {
	const headerSize, markerFlag = 12, 0x80
	// maxLoneReportSize is that of an encrypted receiver report with one block.
	const maxLoneReportSize, receiverReportType = 52, 201
	kind := secure.ClassifyPacket(packet)
	if kind != secure.PacketRTP && kind != secure.PacketRTCP || len(packet) < headerSize {
		return
	}
	expected := forwarder.ExpectedPacket{SSRC: binary.BigEndian.Uint32(packet[8:]), HasMarker: packet[1]&markerFlag != 0}
	if kind == secure.PacketRTCP {
		expected = forwarder.ExpectedPacket{SSRC: binary.BigEndian.Uint32(packet[4:]), IsRTCP: true}
		expected.IsLoneReport = len(packet) <= maxLoneReportSize && packet[1] <= receiverReportType
	}
	l, entry := &w.lookahead, w.endpoints.getCacheEntry(source)
	if last := len(l.entries) - 1; last >= 0 && l.entries[last] == entry && l.packets[last].SSRC == expected.SSRC && l.packets[last].IsRTCP == expected.IsRTCP {
		l.packets[last].HasMarker = l.packets[last].HasMarker || expected.HasMarker
		l.packets[last].IsLoneReport = l.packets[last].IsLoneReport && expected.IsLoneReport
		return
	}
	prefetch.Object(entry)
	l.entries, l.packets = append(l.entries, entry), append(l.packets, expected)
}

// PrefetchExpected loads the state that the announced packets will touch into the CPU's cache.
func (w *Worker) PrefetchExpected() {
	l, count := &w.lookahead, 0
	for _, entry := range l.entries {
		prefetch.Prefix(*entry, hotSessionSize)
	}
	for index, entry := range l.entries {
		if s := *entry; s != nil && s.participant != nil {
			l.sessions, l.packets[count] = append(l.sessions, s), l.packets[index]
			l.packets[count].Participant = s.participant
			count++
		}
	}
	for stage := range secure.PrefetchStageCount {
		for index, s := range l.sessions {
			flow := secure.InboundRTP
			if l.packets[index].IsRTCP {
				flow = secure.InboundRTCP
			}
			s.cipher.Prefetch(stage, flow)
			s.agent.PrefetchMedia(stage)
		}
	}
	forwarder.PrefetchPackets(l.packets[:count])
	clear(l.sessions)
	clear(l.packets)
	l.entries, l.sessions, l.packets = l.entries[:0], l.sessions[:0], l.packets[:0]
}

// Prefetch implements forwarder.Output.
func (s *session) Prefetch(stage int, isRTCP bool) {
	switch {
	case stage == 0:
		prefetch.Prefix(s, hotSessionSize)
	case isRTCP:
		s.cipher.Prefetch(stage-1, secure.OutboundRTCP)
	default:
		s.cipher.Prefetch(stage-1, secure.OutboundRTP)
		s.nonces.prefetchTrackers(stage - 1)
	}
}

func (g *nonceGuard) prefetchTrackers(stage int) {
	switch stage {
	case 0:
		prefetch.Prefix(g, unsafe.Offsetof(g.sentAudio))
	case 1:
		prefetch.Object(g.getSentAudio(g.audioSlot, g.audio[g.audioSlot].highest+1))
	}
}
