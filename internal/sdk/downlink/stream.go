package downlink

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	audioReportInterval = 5 * time.Second
	videoReportInterval = time.Second
	// maxNACKSequences keeps one NACK packet near 1,000 bytes.
	maxNACKSequences = 253
	// maxAnchorError exceeds the rounding of profile.ExtensionCapture, so that capture times advance evenly.
	maxAnchorError = 5 * time.Millisecond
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

	// anchorTime is the capture time of anchorTimestamp, or 0 while that is unknown.
	anchorTime      eventloop.Time
	anchorTimestamp uint32
}

func (s *stream) handleSenderReport(info rtppacket.SenderInfo) {
	s.stats.HandleSenderReport(s.receiver.loop.Now(), info.NTPTime)
	if !s.receiver.config.Capabilities.HasCapture {
		s.anchorTime, s.anchorTimestamp = info.NTPTime.ToTime(), info.Timestamp
	}
}

// handleCaptureExtension moves the anchor if the header contradicts it.
func (s *stream) handleCaptureExtension(header *rtppacket.Header) {
	if !header.HasExtension(profile.ExtensionCapture) {
		return
	}
	r := s.receiver
	arrivalTime := r.nodeClock.removeQueueDelay(r.loop.GetArrivalTime(), header.SendTimeMillis)
	captureTime := arrivalTime.Add(-time.Duration(header.AgeMillis) * time.Millisecond)
	if captureTime.Sub(s.getCaptureTime(header.Timestamp)).Abs() > maxAnchorError {
		s.anchorTime, s.anchorTimestamp = captureTime, header.Timestamp
	}
}

func (s *stream) getCaptureTime(timestamp uint32) eventloop.Time {
	if s.anchorTime == 0 {
		return 0
	}
	return s.anchorTime.Add(rtppacket.ConvertToDuration(int64(int32(timestamp-s.anchorTimestamp)), s.clockRate))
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
