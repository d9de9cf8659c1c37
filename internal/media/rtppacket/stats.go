package rtppacket

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const maxTotalLost = 1<<23 - 1

// ReceiveStats accumulates the report block of one SSRC. The zero value is ready to use.
type ReceiveStats struct {
	sequences     Unwrapper
	firstSequence int64
	receivedCount int64

	reportedExpectedCount int64
	reportedReceivedCount int64

	lastArrivalTime eventloop.Time
	lastTimestamp   uint32
	// scaledJitter is 16 times the interarrival jitter, in RTP ticks.
	scaledJitter int64

	lastSenderReport        uint32
	senderReportArrivalTime eventloop.Time
}

// HandlePacket counts a packet that arrived on the SSRC itself, and returns its
// unwrapped sequence number. Packets restored from RTX or FEC are not passed,
// so that reports show the loss before repair.
func (s *ReceiveStats) HandlePacket(now eventloop.Time, sequence uint16, timestamp uint32, clockRate int64) int64 {
	unwrapped := s.sequences.UnwrapSequence(sequence)
	s.receivedCount++
	switch {
	case s.receivedCount == 1:
		s.firstSequence = unwrapped
	case unwrapped < s.sequences.GetHighest():
		return unwrapped
	case timestamp != s.lastTimestamp:
		difference := int64(now.Sub(s.lastArrivalTime)/time.Microsecond)*clockRate/1e6 -
			int64(int32(timestamp-s.lastTimestamp))
		s.scaledJitter += max(difference, -difference) - (s.scaledJitter+8)>>4
	}
	s.lastArrivalTime, s.lastTimestamp = now, timestamp
	return unwrapped
}

// HandleSenderReport records a sender report of the SSRC.
func (s *ReceiveStats) HandleSenderReport(now eventloop.Time, ntpTime NTPTime) {
	s.lastSenderReport, s.senderReportArrivalTime = ntpTime.ToCompact(), now
}

// HasNewPackets reports whether a packet has arrived since the last BuildReportBlock.
func (s *ReceiveStats) HasNewPackets() bool { return s.receivedCount > s.reportedReceivedCount }

// BuildReportBlock returns the block for ssrc and starts a new reporting
// interval. At least one packet must have arrived.
func (s *ReceiveStats) BuildReportBlock(now eventloop.Time, ssrc uint32) ReportBlock {
	highest := s.sequences.GetHighest()
	expectedCount := highest - s.firstSequence + 1
	block := ReportBlock{
		SSRC:            ssrc,
		TotalLost:       int32(min(max(expectedCount-s.receivedCount, -maxTotalLost), maxTotalLost)),
		HighestSequence: uint32(highest - 1<<16),
		Jitter:          uint32(s.scaledJitter >> 4),
	}
	intervalExpectedCount := expectedCount - s.reportedExpectedCount
	if lostCount := intervalExpectedCount - (s.receivedCount - s.reportedReceivedCount); lostCount > 0 {
		block.FractionLost = uint8(255 * lostCount / intervalExpectedCount)
	}
	s.reportedExpectedCount, s.reportedReceivedCount = expectedCount, s.receivedCount
	if s.lastSenderReport != 0 {
		block.LastSenderReport = s.lastSenderReport
		block.DelaySinceSenderReport = uint32(ConvertToTicks(now.Sub(s.senderReportArrivalTime), compactClockRate))
	}
	return block
}
