package red

import (
	"bytes"
	"reflect"
	"testing"
)

// examplePayload has one redundant block of payload type 111, 960 ticks old, and a primary block.
const examplePayload = "\xef\x0f\x00\x03\x6foldnewer"

func TestParseBlocks(t *testing.T) {
	expected := []Block{{111, 960, []byte("old")}, {111, 0, []byte("newer")}}
	if actual, err := ParseBlocks(nil, []byte(examplePayload)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, actual %v, error %v", expected, actual, err)
	}
	for size := range len(examplePayload) - len("newer") {
		if _, err := ParseBlocks(nil, []byte(examplePayload[:size])); err == nil {
			t.Errorf("expected an error for the first %d bytes", size)
		}
	}
}

func FuzzParseBlocks(f *testing.F) {
	f.Add([]byte(examplePayload))
	f.Add([]byte("\x60video"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		blocks, err := ParseBlocks(nil, payload)
		if _, _, isVideo := ParseVideo(payload); isVideo != (len(blocks) == 1) {
			t.Fatalf("ParseVideo returned %t for %d blocks", isVideo, len(blocks))
		}
		if err != nil {
			return
		}
		primary := blocks[len(blocks)-1]
		if actual := append(AppendPrefix(nil, primary.PayloadType, blocks[:len(blocks)-1]...), primary.Data...); !bytes.Equal(actual, payload) {
			t.Fatalf("expected %x, actual %x", payload, actual)
		}
	})
}
