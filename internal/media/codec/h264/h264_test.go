package h264

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pion/rtp/codecs"
)

const (
	// baselineSPS is for 640x360, which is cropped from 368 rows. highSPS is for 1920x1080, with an emulation prevention byte.
	baselineSPS = "\x67\x42\xc0\x1e\xda\x02\x80\xbf\xe5\x84\x00\x00\x03\x00\x04\x00\x00\x03\x00\xf0\x3c\x58\xba\x80"
	highSPS     = "\x67\x64\x00\x28\xac\xd9\x40\x78\x02\x27\xe5\x84\x00\x00\x03\x00\x04\x00\x00\x03\x00\xf0\x3c\x60\xc6\x58"
	pps         = "\x68\xce\x3c\x80"
)

func joinUnits(units ...string) []byte { return []byte(startCode + strings.Join(units, startCode)) }

func TestSummarize(t *testing.T) {
	for _, test := range []struct {
		accessUnit []byte
		expected   Summary
	}{
		{joinUnits(baselineSPS, pps, "\x65\x88"), Summary{true, true, true, true, true, 640, 360}},
		{joinUnits(highSPS), Summary{true, true, false, true, true, 1920, 1080}},
		{joinUnits(highSPS[:8]), Summary{true, true, false, true, true, 0, 0}},
		{joinUnits("\x65\x88"), Summary{HasIDR: true, HasEssentialUnit: true, IsReference: true}},
		{joinUnits("\x09\xf0", "\x01\x9a"), Summary{IsFrameStart: true, HasEssentialUnit: true}},
		{joinUnits("\x41\x40"), Summary{HasEssentialUnit: true, IsReference: true}},
		{joinUnits("\x09\xf0", "\x06\x05"), Summary{}},
	} {
		if actual := Summarize(test.accessUnit); actual != test.expected {
			t.Errorf("Summarize(%x): expected %+v, actual %+v", test.accessUnit, test.expected, actual)
		}
	}
}

func TestPacketizerMatchesPion(t *testing.T) {
	const maxSize = 100
	for sliceSize := 1; sliceSize < 4*maxSize; sliceSize++ {
		expected := joinUnits(baselineSPS, pps, "\x65"+strings.Repeat("x", sliceSize), "\x65y")
		var reference codecs.H264Packet
		var actual, referenceResult []byte
		for packetizer := NewPacketizer(expected, maxSize); packetizer.HasPayload(); {
			payload := packetizer.AppendPayload(nil)
			units, err := reference.Unmarshal(payload)
			if err != nil || len(payload) > maxSize {
				t.Fatalf("payload of %d bytes: %v", len(payload), err)
			}
			referenceResult = append(referenceResult, units...)
			actual, _, _ = Depacketize(actual, payload)
		}
		if !bytes.Equal(actual, expected) || !bytes.Equal(referenceResult, expected) {
			t.Fatalf("expected %x, actual %x, by pion %x", expected, actual, referenceResult)
		}
	}
}

// FuzzDepacketize requires that any accepted payload can be packetized again within a size limit.
func FuzzDepacketize(f *testing.F) {
	for _, seed := range []string{highSPS, "\x78\x00\x18" + baselineSPS + "\x00\x04" + pps, "\x7c\x85\x88abc"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		const maxSize = 20
		accessUnit, _, err := Depacketize(nil, payload)
		if err != nil {
			return
		}
		Summarize(accessUnit)
		for packetizer := NewPacketizer(accessUnit, maxSize); packetizer.HasPayload(); {
			if size := len(packetizer.AppendPayload(nil)); size == 0 || size > maxSize {
				t.Fatalf("payload size %d is outside 1 to %d", size, maxSize)
			}
		}
	})
}
