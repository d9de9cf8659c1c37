package downlink

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	audioReportInterval = 5 * time.Second
	videoReportInterval = time.Second
	// maxNACKSequences keeps one NACK packet near 1,000 bytes.
	maxNACKSequences = 253
)

// stream is the state that audio and video slots share: one SSRC's reports and NACKs.
type stream struct {
	receiver  *Receiver
	index     int
	ssrc      uint32
	clockRate int64

	stats          rtppacket.ReceiveStats
	missing        nack.Generator
	nextReportTime eventloop.Time

	// senderReportTime and senderReportTimestamp are the latest clock mapping.
	senderReportTime      eventloop.Time
	senderReportTimestamp uint32
}

func (s *stream) handleSenderReport(info rtppacket.SenderInfo) {
	s.stats.HandleSenderReport(s.receiver.loop.Now(), info.NTPTime)
	s.senderReportTime, s.senderReportTimestamp = info.NTPTime.ToTime(), info.Timestamp
}

func (s *stream) getCaptureTime(timestamp uint32) eventloop.Time {
	if s.senderReportTime == 0 {
		return 0
	}
	return s.senderReportTime.Add(rtppacket.ConvertToDuration(int64(int32(timestamp-s.senderReportTimestamp)), s.clockRate))
}

// sendDueReport sends a receiver report at random intervals around meanInterval, while packets arrive.
func (s *stream) sendDueReport(meanInterval time.Duration) {
	r := s.receiver
	now := r.loop.Now()
	if now < s.nextReportTime || !s.stats.HasNewPackets() {
		return
	}
	s.nextReportTime = now.Add(meanInterval/2 + time.Duration(r.random.Int64N(int64(meanInterval))))
	r.sendRTCP(rtppacket.AppendReceiverReport(r.buffer, r.ssrc, []rtppacket.ReportBlock{s.stats.BuildReportBlock(now, s.ssrc)}))
}

func (s *stream) sendDueNACKs() {
	r := s.receiver
	r.sequences = s.missing.AppendDue(r.loop.Now(), r.sequences[:0])
	for sequences := range slices.Chunk(r.sequences, maxNACKSequences) {
		r.sendRTCP(rtppacket.AppendNACK(r.buffer, r.ssrc, s.ssrc, sequences))
	}
}
