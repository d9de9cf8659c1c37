package transmit

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/fec"
	"github.com/curvato/steadycall/internal/media/frames"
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

// protector adds ULPFEC to the frame that a stream is sending.
type protector struct {
	// repairCount is 0 unless the frame is protected.
	repairCount int
	encoder     fec.Encoder
}

// NeedsProtection reports whether the link is lossy, and too long for repeated retransmissions.
func (l *Link) NeedsProtection() bool {
	return l.IsLossy() && l.Estimator.GetMinRTT() >= minProtectedRTT
}

// PlanProtection chooses the FEC of a frame whose first packet is next. Only
// base-layer frames on a long, lossy link get any. H.264 gets none, since its
// receiver would wait for a lost FEC packet.
func (l *Link) PlanProtection(now eventloop.Time, stream *VideoStream, f *frames.Frame, cut frames.Cut) {
	protector, packetCount := &stream.protector, f.GetPacketCount(cut)
	protector.repairCount = 0
	if f.Temporal > 0 || !l.NeedsProtection() || l.Pacer.GetBacklog(now) > maxProtectionBacklog ||
		!l.client.Config.Capabilities.HasULPFEC || f.Codec.NeedsEveryPacket() || packetCount < minProtectedPackets || packetCount > maxProtectedPackets {
		return
	}
	for index := range packetCount {
		if len(f.GetPayload(cut, index)) > maxProtectedPayloadSize {
			return
		}
	}
	protector.encoder.Reset()
	protector.repairCount = int(math.Ceil(repairsPerLoss * l.Estimator.GetLossRate() * float64(packetCount)))
}

// SendProtection sends the FEC packets of the frame that stream has just finished.
func (l *Link) SendProtection(now eventloop.Time, stream *VideoStream) {
	protector := &stream.protector
	for index := 0; index < protector.repairCount && l.HasHeadroom(now, MaxPacketSize, AudioReserve); index++ {
		stream.sequence++
		header := rtppacket.Header{
			SSRC: l.client.Config.Epoch.GetVideoSSRC(stream.Index), Sequence: stream.sequence,
			Timestamp: uint32(stream.Timeline.Latest), PayloadType: profile.PayloadTypeVideoRED,
		}
		l.AddExtensions(now, &header)
		prefix := red.AppendPrefix(header.Append(l.client.Worker.Header[:0]), profile.PayloadTypeULPFEC)
		l.client.Worker.Header = protector.encoder.AppendRepair(prefix, index, protector.repairCount)
		l.SendRTP(now, l.client.Worker.Header[:len(prefix)], l.client.Worker.Header[len(prefix):], &Record{Kind: KindPadding})
	}
	protector.repairCount = 0
}
