package rtppacket

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
)

func newFullHeader(descriptorSize int) Header {
	return Header{
		SSRC: 1, Timestamp: 2, CSRC: 3, HasCSRC: true, Sequence: 4, PayloadType: 96, Marker: true, PaddingSize: 5,
		Extensions: 0b11_1111_1110, TransportSequence: 6, Estimate: 7, SendTimeMillis: 8, MinPlayoutDelay: 9, MaxPlayoutDelay: 4095,
		AudioLevel: 127, IsVoice: true, MID: 12, RID: 0, RepairedRID: 2, AbsoluteSendTime: 0xabcdef,
		DependencyDescriptor: bytes.Repeat([]byte{7}, descriptorSize),
	}
}

func buildPacket(header *Header, payload []byte) []byte {
	data := append(header.Append(nil), payload...)
	if header.PaddingSize != 0 {
		data = AppendPadding(data, header.PaddingSize)
	}
	return data
}

func TestHeaderMatchesPionInBothExtensionFormats(t *testing.T) {
	for _, descriptorSize := range []int{3, 16, 17, 255} {
		header := newFullHeader(descriptorSize)
		var reference rtp.Packet
		if err := reference.Unmarshal(buildPacket(&header, []byte("payload"))); err != nil {
			t.Fatal(err)
		}
		for id, expected := range map[uint8]string{
			profile.ExtensionMID: "12", profile.ExtensionRID: "0", profile.ExtensionAudioLevel: "\xff",
			profile.ExtensionPlayoutDelay: "\x00\x9f\xff", profile.ExtensionEstimate: "\x00\x07\x00\x08",
			profile.ExtensionDependencyDescriptor: string(header.DependencyDescriptor),
		} {
			if actual := reference.GetExtension(id); string(actual) != expected {
				t.Errorf("extension %d: expected %x, actual %x", id, expected, actual)
			}
		}
		data, err := reference.Marshal()
		var actual Packet
		if err = errors.Join(err, actual.Parse(data)); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(actual.Header, header) || string(actual.Payload) != "payload" {
			t.Errorf("expected %+v, actual %+v", header, actual)
		}
	}
}

func TestParseRejectsMalformedPackets(t *testing.T) {
	const rest = "\x60\x00\x01\x00\x00\x00\x02\x00\x00\x00\x03"
	for data, expected := range map[string]error{
		"\x80\x60":                          ErrTruncated,
		"\x40" + rest:                       ErrVersion,
		"\x81" + rest:                       ErrTruncated,
		"\x90" + rest + "\xbe\xde\x00\x01":  ErrTruncated,
		"\xa0" + rest + "\x00":              ErrPadding,
		"\xa0" + rest + "\x00\x00\x00\x05x": ErrPadding,
	} {
		if actual := new(Packet).Parse([]byte(data)); !errors.Is(actual, expected) {
			t.Errorf("Parse(%x): expected %v, actual %v", data, expected, actual)
		}
	}
}

func TestPacketPathDoesNotAllocate(t *testing.T) {
	header, buffer := newFullHeader(3), make([]byte, 0, 1500)
	var packet Packet
	if count := testing.AllocsPerRun(10, func() { _ = packet.Parse(AppendPadding(header.Append(buffer), 5)) }); count != 0 {
		t.Errorf("expected 0 allocations, actual %v", count)
	}
}

func TestUnwrapperFollowsWrapInBothDirections(t *testing.T) {
	var unwrapper Unwrapper
	first := unwrapper.UnwrapSequence(65534)
	for _, step := range []struct {
		sequence uint16
		expected int64
	}{{1, 3}, {65535, 1}, {65000, -534}, {30000, 30002}, {60000, 60002}, {5, 65543}} {
		if actual := unwrapper.UnwrapSequence(step.sequence) - first; actual != step.expected {
			t.Errorf("UnwrapSequence(%d): expected offset %d, actual %d", step.sequence, step.expected, actual)
		}
	}
}

// FuzzPacket requires that whatever Parse accepts survives Append.
func FuzzPacket(f *testing.F) {
	for _, header := range []Header{newFullHeader(3), newFullHeader(20), {}} {
		f.Add(buildPacket(&header, []byte("payload")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed, reparsed Packet
		if parsed.Parse(data) != nil {
			return
		}
		if err := reparsed.Parse(buildPacket(&parsed.Header, parsed.Payload)); err != nil {
			t.Fatal(err)
		}
		if parsed.Extensions != reparsed.Extensions || parsed.TransportSequence != reparsed.TransportSequence ||
			!bytes.Equal(parsed.DependencyDescriptor, reparsed.DependencyDescriptor) || !bytes.Equal(parsed.Payload, reparsed.Payload) {
			t.Fatalf("expected %+v, actual %+v", parsed, reparsed)
		}
	})
}
