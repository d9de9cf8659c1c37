package connection

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// UplinkMeter finds the uplink's losses in the gaps of sequence numbers.
type UplinkMeter struct {
	// Firefox's audio has no transport sequence numbers, so its RTP sequence numbers count instead.
	transportSequences, audioSequences rtppacket.Unwrapper
	Meter

	// gaps holds the latest ones, and gapCount counts all.
	gaps     [8]sequenceGap
	gapCount uint
}

// sequenceGap holds the numbers in [start, end), which were found missing at openTime.
type sequenceGap struct {
	start, end int64
	openTime   eventloop.Time
}

// AddPacket counts a packet of size bytes. isOverflowing means that it has waited in a full socket of the node.
// An audio packet that fills a gap after about a round trip is a resend, so its original stays lost. That holds for RTP
// sequence numbers, and for transport sequence numbers if the client resendsExactBytes.
func (m *UplinkMeter) AddPacket(now eventloop.Time, header *rtppacket.Header, size int, isOverflowing, resendsExactBytes bool, getRTT func() time.Duration) {
	sequences, sequence := &m.transportSequences, header.TransportSequence
	isAudio := header.PayloadType == profile.PayloadTypeOpus || header.PayloadType == profile.PayloadTypeAudioRED
	if !header.HasExtension(profile.ExtensionTransportSequence) {
		if !isAudio {
			return
		}
		resendsExactBytes = true
		sequences, sequence = &m.audioSequences, header.Sequence
	}
	highest := sequences.GetHighest()
	unwrapped := sequences.UnwrapSequence(sequence)
	sentCount := max(unwrapped-highest, 0)
	if sentCount > 1 {
		m.gaps[m.gapCount%uint(len(m.gaps))] = sequenceGap{highest + 1, unwrapped, now}
		m.gapCount++
	} else if sentCount == 0 && isAudio && resendsExactBytes && !m.isReordered(unwrapped, now.Add(-getRTT()*3/4)) {
		return
	}
	// A gap behind a full socket is the node's own loss.
	if highest == 0 || isOverflowing {
		sentCount = min(sentCount, 1)
	}
	m.AddArrival(int(sentCount), size)
}

// PrefetchCounts prefetches what AddPacket touches for a packet in order.
func (m *UplinkMeter) PrefetchCounts() { prefetch.Fields(m, &m.previous) }

// isReordered reports whether sequence lies in a gap that opened after minOpenTime.
func (m *UplinkMeter) isReordered(sequence int64, minOpenTime eventloop.Time) bool {
	return slices.ContainsFunc(m.gaps[:], func(gap sequenceGap) bool {
		return gap.start <= sequence && sequence < gap.end && gap.openTime > minOpenTime
	})
}
