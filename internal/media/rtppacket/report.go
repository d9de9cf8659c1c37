package rtppacket

import (
	"encoding/binary"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	senderInfoSize   = 20
	reportBlockSize  = 24
	compactClockRate = 1 << 16
)

// SenderInfo is the sender's part of a sender report.
type SenderInfo struct {
	// NTPTime and Timestamp are one instant on the sender's wall and RTP clocks.
	NTPTime     NTPTime
	Timestamp   uint32
	PacketCount uint32
	OctetCount  uint32
}

// ReportBlock is the reception report for one SSRC (RFC 3550 section 6.4.1).
type ReportBlock struct {
	SSRC uint32
	// FractionLost is in units of 1/256, since the previous report.
	FractionLost uint8
	// TotalLost is a signed 24-bit value, which duplicates and late packets lower.
	TotalLost       int32
	HighestSequence uint32
	Jitter          uint32
	// LastSenderReport and DelaySinceSenderReport are in units of 1/65536 seconds.
	LastSenderReport       uint32
	DelaySinceSenderReport uint32
}

// GetRTT returns the round-trip time of a block that arrived at now, at least
// 1 ms. isValid is false if the reporter has received no sender report.
func (b *ReportBlock) GetRTT(now eventloop.Time) (rtt time.Duration, isValid bool) {
	ticks := int32(ConvertToNTP(now).ToCompact() - b.LastSenderReport - b.DelaySinceSenderReport)
	return max(ConvertToDuration(int64(ticks), compactClockRate), time.Millisecond), b.LastSenderReport != 0
}

// GetSenderInfo returns the sender's part of a sender report.
func (r *RTCP) GetSenderInfo() SenderInfo {
	return SenderInfo{
		NTPTime:     NTPTime(binary.BigEndian.Uint64(r.Body)),
		Timestamp:   binary.BigEndian.Uint32(r.Body[8:]),
		PacketCount: binary.BigEndian.Uint32(r.Body[12:]),
		OctetCount:  binary.BigEndian.Uint32(r.Body[16:]),
	}
}

// GetReportBlockCount returns the number of report blocks; it is 0 unless r is a sender or receiver report.
func (r *RTCP) GetReportBlockCount() int { return r.blockCount }

// GetReportBlock returns one block of a sender or receiver report.
func (r *RTCP) GetReportBlock(index int) ReportBlock {
	data := r.Body[r.getBlockOffset(index):]
	return ReportBlock{
		SSRC:                   binary.BigEndian.Uint32(data),
		FractionLost:           data[4],
		TotalLost:              int32(ReadUint24(data[5:])<<8) >> 8,
		HighestSequence:        binary.BigEndian.Uint32(data[8:]),
		Jitter:                 binary.BigEndian.Uint32(data[12:]),
		LastSenderReport:       binary.BigEndian.Uint32(data[16:]),
		DelaySinceSenderReport: binary.BigEndian.Uint32(data[20:]),
	}
}

func (r *RTCP) getBlockOffset(index int) int {
	if r.Kind == KindSenderReport {
		return senderInfoSize + index*reportBlockSize
	}
	return index * reportBlockSize
}

// AppendSenderReport appends a sender report without report blocks.
func AppendSenderReport(buffer []byte, ssrc uint32, info SenderInfo) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(beginRTCP(buffer, KindSenderReport, ssrc), uint64(info.NTPTime))
	return FinishRTCP(appendWords(buffer, info.Timestamp, info.PacketCount, info.OctetCount), start)
}

// AppendReceiverReport appends a receiver report with at most 31 blocks.
func AppendReceiverReport(buffer []byte, senderSSRC uint32, blocks []ReportBlock) []byte {
	start := len(buffer)
	buffer = beginRTCP(buffer, KindReceiverReport|RTCPKind(len(blocks)), senderSSRC)
	for _, block := range blocks {
		buffer = appendWords(buffer, block.SSRC, uint32(block.FractionLost)<<24|uint32(block.TotalLost)&0xffffff,
			block.HighestSequence, block.Jitter, block.LastSenderReport, block.DelaySinceSenderReport)
	}
	return FinishRTCP(buffer, start)
}

func appendWords(buffer []byte, words ...uint32) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	return buffer
}
