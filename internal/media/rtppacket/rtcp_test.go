package rtppacket

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const testTime = eventloop.Time(1_800_000_000*time.Second + 123456789)

var (
	testSequences = []uint16{65530, 65535, 0, 10, 11, 500}
	testInfo      = SenderInfo{NTPTime: 1 << 40, Timestamp: 3, PacketCount: 4, OctetCount: 5}
	testBlock     = ReportBlock{SSRC: 2, FractionLost: 3, TotalLost: 4, HighestSequence: 5, Jitter: 6, LastSenderReport: 7, DelaySinceSenderReport: 8}
)

func buildCompound() []byte {
	compound := AppendReceiverReport(AppendSenderReport(nil, 1, testInfo), 1, []ReportBlock{testBlock})
	return AppendREMB(AppendPLI(AppendNACK(compound, 1, 2, testSequences), 1, 2), 1, 1536*bwe.Kbps, 2)
}

func TestRTCPMatchesPion(t *testing.T) {
	expected, err := rtcp.Marshal([]rtcp.Packet{
		&rtcp.SenderReport{SSRC: 1, NTPTime: 1 << 40, RTPTime: 3, PacketCount: 4, OctetCount: 5},
		&rtcp.ReceiverReport{SSRC: 1, Reports: []rtcp.ReceptionReport{
			{SSRC: 2, FractionLost: 3, TotalLost: 4, LastSequenceNumber: 5, Jitter: 6, LastSenderReport: 7, Delay: 8},
		}},
		&rtcp.TransportLayerNack{SenderSSRC: 1, MediaSSRC: 2, Nacks: rtcp.NackPairsFromSequenceNumbers(testSequences)},
		&rtcp.PictureLossIndication{SenderSSRC: 1, MediaSSRC: 2},
		&rtcp.ReceiverEstimatedMaximumBitrate{SenderSSRC: 1, Bitrate: 1536000, SSRCs: []uint32{2}},
		&rtcp.FullIntraRequest{SenderSSRC: 1, FIR: []rtcp.FIREntry{{SSRC: 8}, {SSRC: 9}}},
	})
	if err != nil || !bytes.HasPrefix(expected, buildCompound()) {
		t.Fatalf("expected %x, actual %x, error %v", expected, buildCompound(), err)
	}
	packets := map[RTCPKind]*RTCP{}
	for rest := expected; len(rest) > 0; {
		var packet RTCP
		if packet, rest, err = ParseRTCP(rest); err != nil {
			t.Fatal(err)
		}
		packets[packet.Kind] = &packet
	}
	for name, isEqual := range map[string]bool{
		"sender info":  packets[KindSenderReport].GetSenderInfo() == testInfo,
		"report block": packets[KindReceiverReport].GetReportBlock(0) == testBlock,
		"NACK":         slices.Equal(packets[KindNACK].AppendNACKSequences(nil), testSequences),
		"PLI":          packets[KindPLI].MediaSSRC == 2,
		"REMB":         packets[KindREMB].GetREMBBitrate() == 1536*bwe.Kbps,
		"FIR":          packets[KindFIR].GetFIRCount() == 2 && packets[KindFIR].GetFIRSSRC(1) == 9,
	} {
		if !isEqual {
			t.Errorf("the parsed %s differs from the marshalled one", name)
		}
	}
}

func TestNTPTimeRoundTrips(t *testing.T) {
	for _, expected := range []eventloop.Time{1, testTime, testTime.Add(20 * 365 * 24 * time.Hour)} {
		if actual := ConvertToNTP(expected).ToTime(); actual != expected {
			t.Errorf("expected %d, actual %d", expected, actual)
		}
	}
}

func TestReceiveStatsReportsLossAndRTT(t *testing.T) {
	var stats ReceiveStats
	for _, sequence := range []uint16{65534, 65535, 1, 5} {
		stats.HandlePacket(testTime, sequence, 0, 90000)
	}
	stats.HandleSenderReport(testTime.Add(40*time.Millisecond), ConvertToNTP(testTime))
	block := stats.BuildReportBlock(testTime.Add(time.Second), 1)
	if block.TotalLost != 4 || block.FractionLost != 127 || block.HighestSequence != 1<<16+5 {
		t.Errorf("expected 4 of 8 packets lost up to 65541, actual %+v", block)
	}
	if rtt, isValid := block.GetRTT(testTime.Add(1040 * time.Millisecond)); !isValid || rtt.Round(time.Millisecond) != 80*time.Millisecond {
		t.Errorf("expected RTT 80ms, actual %v", rtt)
	}
	for range 5 {
		stats.HandlePacket(testTime, 2, 0, 90000)
	}
	packet, _, _ := ParseRTCP(AppendReceiverReport(nil, 1, []ReportBlock{stats.BuildReportBlock(testTime, 1)}))
	if block = packet.GetReportBlock(0); block.TotalLost != -1 || block.FractionLost != 0 {
		t.Errorf("expected duplicates to lower TotalLost to -1, actual %+v", block)
	}
}

// FuzzRTCP calls every accessor that a parsed packet's kind allows.
func FuzzRTCP(f *testing.F) {
	f.Add(buildCompound())
	f.Fuzz(func(t *testing.T, compound []byte) {
		for len(compound) > 0 {
			packet, rest, err := ParseRTCP(compound)
			if err != nil {
				return
			}
			compound = rest
			for index := range packet.GetReportBlockCount() {
				packet.GetReportBlock(index)
			}
			switch packet.Kind {
			case KindSenderReport:
				packet.GetSenderInfo()
			case KindNACK:
				packet.AppendNACKSequences(nil)
			case KindFIR:
				for index := range packet.GetFIRCount() {
					packet.GetFIRSSRC(index)
				}
			case KindREMB:
				if bitrate := packet.GetREMBBitrate(); bitrate < 0 {
					t.Fatalf("REMB bitrate %d is negative", bitrate)
				}
			}
		}
	})
}

func TestFIRMatchesPion(t *testing.T) {
	expected, err := (&rtcp.FullIntraRequest{SenderSSRC: 1, FIR: []rtcp.FIREntry{{SSRC: 8, SequenceNumber: 5}, {SSRC: 9, SequenceNumber: 5}}}).Marshal()
	if actual := AppendFIR(nil, 1, 5, 8, 9); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("expected %x, actual %x, error %v", expected, actual, err)
	}
}
