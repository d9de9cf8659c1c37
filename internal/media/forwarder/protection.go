package forwarder

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/fec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// minProtectedRTT is the round trip from which a second retransmission is too
	// late. On shorter links FEC takes more from media than it saves.
	minProtectedRTT = 180 * time.Millisecond
	// repairsPerLoss is the FEC packets for each packet that a frame is expected to lose. More gains nothing.
	repairsPerLoss = 4
	// maxProtectionBacklog keeps FEC within the budget that media leaves.
	maxProtectionBacklog = 60 * time.Millisecond
	// A single packet is left to duplicates, which are spaced against bursts. The
	// maximum keeps a frame and its FEC packets within a receiver's window.
	minProtectedPackets = 2
	maxProtectedPackets = 40
	// maxProtectedPayloadSize leaves room in an FEC packet for its own headers and the protected ones.
	maxProtectedPayloadSize = 1120
)

// protector adds ULPFEC to the frame that a slot is sending.
type protector struct {
	// repairCount is 0 unless the frame is protected.
	repairCount int
	encoder     fec.Encoder
}

// planProtection chooses the FEC of a frame whose first packet is next. Only
// base-layer frames on a long, lossy link get any. H.264 gets none, since its
// receiver would wait for a lost FEC packet.
func (d *downlink) planProtection(now eventloop.Time, slot *videoSlot, f *frame, cut frameCut) {
	protector, packetCount := &slot.protector, f.getPacketCount(cut)
	protector.repairCount = 0
	if f.temporal > 0 || !d.isLossy() || d.estimator.GetMinRTT() < minProtectedRTT || d.pacer.GetBacklog(now) > maxProtectionBacklog ||
		!d.participant.config.Capabilities.HasULPFEC || f.codec.needsEveryPacket() || packetCount < minProtectedPackets || packetCount > maxProtectedPackets {
		return
	}
	for index := range packetCount {
		if len(f.getPayload(cut, index)) > maxProtectedPayloadSize {
			return
		}
	}
	protector.encoder.Reset()
	protector.repairCount = int(math.Ceil(repairsPerLoss * d.estimator.GetLossRate() * float64(packetCount)))
}

// sendProtection sends the FEC packets of the frame that the slot has just finished.
func (d *downlink) sendProtection(now eventloop.Time, slot *videoSlot) {
	p, protector := d.participant, &slot.protector
	for index := 0; index < protector.repairCount && d.hasHeadroom(now, maxPacketSize, audioReserve); index++ {
		slot.sequence++
		header := rtppacket.Header{
			SSRC: p.room.config.Epoch.GetVideoSSRC(slot.index), Sequence: slot.sequence,
			Timestamp: uint32(slot.timeline.latest), PayloadType: profile.PayloadTypeVideoRED,
		}
		d.addExtensions(now, &header)
		prefix := red.AppendPrefix(header.Append(p.engine.header[:0]), profile.PayloadTypeULPFEC)
		p.engine.header = protector.encoder.AppendRepair(prefix, index, protector.repairCount)
		d.sendRTP(now, p.engine.header[:len(prefix)], p.engine.header[len(prefix):], &sentPacket{kind: sentPadding})
	}
	protector.repairCount = 0
}
