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
	entries              []**session
	sessions             []*session
	packets, active      []forwarder.ExpectedPacket
	stepIndex, nextIndex int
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
	l.sessions = l.sessions[:0]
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
	l.active, l.packets, l.entries = append(l.active[:0], l.packets[:count]...), l.packets[:0], l.entries[:0]
	l.stepIndex, l.nextIndex = 0, 0
	for range forwarder.PacketStageCount {
		l.runStep()
	}
}

// runStep runs one stage for each of the next forwarder.PacketStageCount packets.
func (l *lookahead) runStep() {
	for stage := range forwarder.PacketStageCount {
		index := l.stepIndex - stage
		if index < 0 || index >= len(l.active) {
			continue
		}
		if s, flow := l.sessions[index], secure.InboundRTP; stage < secure.PrefetchStageCount {
			if l.active[index].IsRTCP {
				flow = secure.InboundRTCP
			}
			s.cipher.Prefetch(stage, flow)
			s.agent.PrefetchMedia(stage)
		}
		l.active[index].Prefetch(stage)
	}
	l.stepIndex++
}

// advancePipeline runs a step if packet is the next expected one.
func (l *lookahead) advancePipeline(s *session, kind secure.PacketKind, packet []byte) {
	if l.nextIndex >= len(l.active) || l.sessions[l.nextIndex] != s || len(packet) < 12 {
		return
	}
	if e := &l.active[l.nextIndex]; e.IsRTCP == (kind == secure.PacketRTCP) && (e.IsRTCP || e.SSRC == binary.BigEndian.Uint32(packet[8:])) {
		l.nextIndex++
		l.runStep()
	}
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
