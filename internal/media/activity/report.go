// Package activity proves to a recorder when a source had nothing to record.
//
// The node that receives a sender reports the periods in which each source was silent or idle. A recorder lists every
// moment that is neither in such a period nor in its file as a gap, so media or reports that are lost anywhere on the
// way cause a gap. Each period is reported several times. See journal/recording-gaps.md.
package activity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"time"

	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// ReportInterval is the time between two reports on a source.
	ReportInterval = 250 * time.Millisecond
	// PacketInterval is the longest time between two packets to a recorder.
	PacketInterval = 100 * time.Millisecond
	// maxPeriodCount bounds the periods of one Report.
	maxPeriodCount = 24
	// A Report without periods and each Period take at most reportSize and periodSize bytes, and a chunk maxChunkSize.
	reportSize, periodSize, maxChunkSize = 20, 25, 1100
	packetName                           = "SCAR"
)

// Source is a kind of media of one member.
type Source uint8

// The values of Source.
const (
	Microphone Source = iota
	Camera
	Screen
	ScreenAudio
	SourceCount
)

// Period is a time in which a source had nothing to record, unless IsLost. Its times are capture times.
type Period struct {
	Start, End eventloop.Time
	// IsLost revokes the other periods for this time, because the sender has sent packets that arrived late or never.
	IsLost bool
	// FollowsFrame means that the period starts with a frame.
	FollowsFrame bool
	// PreviousChecksum and NextChecksum identify the audio frames that bound the period, or are 0.
	PreviousChecksum, NextChecksum uint32
}

// ComputeChecksum identifies an audio frame, whose number and timestamp change on its way to a recorder.
func ComputeChecksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }

// Report describes one source that is on.
type Report struct {
	MemberID protocol.MemberID
	Source   Source
	// OnTime is since when the node knows the source to be on. It is 0 for the sound of a screen that has sent none.
	OnTime eventloop.Time
	// Periods are the latest ones. The last can grow in later reports.
	Periods []Period
}

// CodeReports encodes or decodes one chunk of ChunkReports.
func CodeReports(c *coding.Coder, reports *[]Report) {
	coding.CodeList(c, reports, 0, maxChunkSize/reportSize, func(c *coding.Coder, report *Report) {
		coding.CodeInteger(c, &report.MemberID)
		coding.CodeBounded(c, &report.Source, SourceCount-1)
		c.CodeTime(&report.OnTime)
		coding.CodeList(c, &report.Periods, 0, maxPeriodCount, func(c *coding.Coder, period *Period) {
			c.CodeFlags(&period.IsLost, &period.FollowsFrame)
			c.CodeTime(&period.Start)
			c.CodeTime(&period.End)
			coding.CodeInteger(c, &period.PreviousChecksum)
			coding.CodeInteger(c, &period.NextChecksum)
		})
	})
}

// ChunkReports splits reports into parts that each fit one datagram.
func ChunkReports(reports []Report) iter.Seq[[]Report] {
	return func(yield func([]Report) bool) {
		for len(reports) > 0 {
			count := 0
			for size := 0; count < len(reports); count++ {
				if size += reportSize + periodSize*len(reports[count].Periods); size > maxChunkSize {
					break
				}
			}
			if !yield(reports[:count:count]) {
				return
			}
			reports = reports[count:]
		}
	}
}

// Packet is the content of one RTCP packet to a recorder. One without reports shows that the recorder's node and link work.
type Packet struct {
	// Time is when the packet would have arrived without a queue.
	Time    eventloop.Time
	Reports []Report
}

// AppendPacket appends an RTCP packet with one chunk of ChunkReports. It is sent at now, and takes pathDelay without a queue.
func AppendPacket(compound []byte, senderSSRC uint32, now eventloop.Time, pathDelay time.Duration, reports []Report) []byte {
	start := len(compound)
	compound = append(rtppacket.BeginApplication(compound, senderSSRC), packetName...)
	encoder := coding.NewEncoder(binary.BigEndian.AppendUint16(compound, uint16(now/eventloop.Time(time.Millisecond))), now.Add(pathDelay))
	CodeReports(&encoder, &reports)
	return rtppacket.FinishRTCP(encoder.GetData(), start)
}

var errOtherPacket = errors.New("application packet is no activity report")

// ParsePacket reads the body of an RTCP packet. getArrivalTime returns Packet.Time for the node's send time in milliseconds.
func ParsePacket(body []byte, getArrivalTime func(sendMillis uint16) eventloop.Time) (Packet, error) {
	body, hasName := bytes.CutPrefix(body, []byte(packetName))
	if !hasName || len(body) < 2 {
		return Packet{}, errOtherPacket
	}
	packet := Packet{Time: getArrivalTime(binary.BigEndian.Uint16(body))}
	decoder := coding.NewDecoder(body[2:], packet.Time)
	CodeReports(&decoder, &packet.Reports)
	return packet, decoder.GetError()
}
