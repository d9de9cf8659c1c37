package fec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const firstSequence = 65530

// testGroup holds the media packets and then the repair packets as sent, and the media packets as they must be recovered.
type testGroup struct{ sent, expected [][]byte }

func newTestGroup(mediaCount, repairCount, maxPayloadSize int) testGroup {
	random := rand.NewChaCha8([32]byte{})
	var group testGroup
	var encoder Encoder
	for index := range mediaCount + repairCount {
		header := rtppacket.Header{SSRC: 7, Sequence: uint16(firstSequence + index), Timestamp: uint32(index / 3), Marker: index%3 == 2}
		header.AddExtension(profile.ExtensionTransportSequence)
		header.PayloadType, header.HasCSRC = profile.PayloadTypeVP8, index%2 == 0
		plain := header.Append(nil)
		header.PayloadType, header.TransportSequence = profile.PayloadTypeVideoRED, uint16(1+index)
		if index >= mediaCount {
			prefix := red.AppendPrefix(header.Append(nil), profile.PayloadTypeULPFEC)
			group.sent = append(group.sent, encoder.AppendRepair(prefix, index-mediaCount, repairCount))
			continue
		}
		payload := make([]byte, 1+random.Uint64()%uint64(maxPayloadSize))
		_, _ = random.Read(payload)
		prefix := red.AppendPrefix(header.Append(nil), profile.PayloadTypeVP8)
		encoder.AddPacket(prefix, payload)
		group.sent, group.expected = append(group.sent, slices.Concat(prefix, payload)), append(group.expected, append(plain, payload...))
	}
	return group
}

func decodePacket(decoder *Decoder, data []byte, handleRecovered func([]byte)) {
	var packet rtppacket.Packet
	if packet.Parse(data) != nil {
		return
	}
	if payloadType, payload, _ := red.ParseVideo(packet.Payload); payloadType == profile.PayloadTypeULPFEC {
		_ = decoder.AddRepair(&packet.Header, payload)
	} else {
		_ = decoder.AddMedia(data)
	}
	for recovered := decoder.RecoverPacket(); recovered != nil; recovered = decoder.RecoverPacket() {
		handleRecovered(recovered)
	}
}

// expectRecovery delivers the group without the lost packets, and requires every media packet.
func (g *testGroup) expectRecovery(t *testing.T, lost ...int) {
	t.Helper()
	var decoder Decoder
	missing := slices.DeleteFunc(slices.Clone(lost), func(index int) bool { return index >= len(g.expected) })
	for index, data := range g.sent {
		if slices.Contains(lost, index) {
			continue
		}
		decodePacket(&decoder, data, func(actual []byte) {
			recoveredIndex := int(binary.BigEndian.Uint16(actual[2:]) - firstSequence)
			if !bytes.Equal(actual, g.expected[recoveredIndex]) {
				t.Fatalf("packet %d: expected %x, actual %x", recoveredIndex, g.expected[recoveredIndex], actual)
			}
			missing = slices.DeleteFunc(missing, func(index int) bool { return index == recoveredIndex })
		})
	}
	if len(missing) > 0 {
		t.Errorf("%d media and %d repair packets, lost %v: not recovered %v", len(g.expected), len(g.sent)-len(g.expected), lost, missing)
	}
}

func TestAnySingleLossIsRecovered(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {1, 3}, {5, 2}, {16, 1}, {17, 4}, {MaxMediaCount, 1}, {MaxMediaCount, MaxMediaCount}} {
		group := newTestGroup(counts[0], counts[1], 1100)
		for lost := range group.sent {
			group.expectRecovery(t, lost)
		}
	}
}

func TestAnyTwoLossesAreRecoveredWithEnoughRepairPairs(t *testing.T) {
	for _, counts := range [][2]int{{1, 2}, {3, 3}, {6, 4}, {10, 5}} {
		group := newTestGroup(counts[0], counts[1], 50)
		for first := range group.sent {
			for second := range first {
				group.expectRecovery(t, first, second)
			}
		}
	}
}

func TestBurstIsRecovered(t *testing.T) {
	group := newTestGroup(10, 5, 50)
	for start := range len(group.sent) - 2 {
		group.expectRecovery(t, start, start+1, start+2)
	}
}

func TestEncoderRefusesPacketBeyondMask(t *testing.T) {
	group := newTestGroup(MaxMediaCount+1, 0, 10)
	var encoder Encoder
	if !encoder.AddPacket(group.sent[0], nil) || encoder.AddPacket(group.sent[MaxMediaCount], nil) {
		t.Errorf("expected to refuse only the packet at offset %d", MaxMediaCount)
	}
}

// FuzzDecoder takes packets that each follow their 8-bit length.
func FuzzDecoder(f *testing.F) {
	var seed []byte
	for _, packet := range newTestGroup(4, 3, 20).sent[2:] {
		seed = append(append(seed, byte(len(packet))), packet...)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, script []byte) {
		var decoder Decoder
		for len(script) > 0 {
			end := min(1+int(script[0]), len(script))
			decodePacket(&decoder, script[1:end], func(recovered []byte) {
				if len(recovered) < rtppacket.FixedHeaderSize || len(recovered) > 255 {
					t.Fatalf("recovered %d bytes from packets of at most 255", len(recovered))
				}
			})
			script = script[end:]
		}
	})
}
