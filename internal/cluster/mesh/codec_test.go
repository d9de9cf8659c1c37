package mesh

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

func encodeFirstFrame(t testing.TB, envelope *wire.Envelope) []byte {
	t.Helper()
	var output bytes.Buffer
	encoder := newFrameEncoder(bufio.NewWriter(&output))
	if err := encoder.encodeFrame(frame{Envelope: envelope}); err != nil || encoder.writer.Flush() != nil {
		t.Fatalf("cannot encode %+v: %v", envelope, err)
	}
	return output.Bytes()
}

func decodeFirstFrame(input []byte) (frame, error) {
	return newFrameDecoder(bufio.NewReader(bytes.NewReader(input))).decodeFrame()
}

// A first message beyond the initial window costs a new connection one more round trip.
func TestFirstMessagesOfAConnectionFitTheInitialCongestionWindow(t *testing.T) {
	const initialWindowBytes = 10 * 1400
	for field := range reflect.TypeFor[wire.Envelope]().Fields() {
		envelope := &wire.Envelope{}
		fillValue(t, reflect.ValueOf(envelope).Elem().FieldByIndex(field.Index), 0)
		size := len(encodeFirstFrame(t, envelope))
		if size > initialWindowBytes {
			t.Errorf("a first message with Envelope.%s has %d bytes, expected at most %d", field.Name, size, initialWindowBytes)
		}
	}
}

func TestUnknownFieldIsSkipped(t *testing.T) {
	expected := &wire.Envelope{RelayProbe: &wire.RelayProbe{}, Alert: &wire.Alert{Addresses: []string{"node:1"}}}
	sent := *expected
	sent.Heartbeat = &wire.Heartbeat{LinkID: 1}
	actual, err := decodeFirstFrame(bytes.Replace(encodeFirstFrame(t, &sent), []byte("Heartbeat"), []byte("LaterType"), 1))
	if err != nil || !reflect.DeepEqual(actual.Envelope, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual.Envelope, err, expected)
	}
}

func TestTruncatedFrameIsAnError(t *testing.T) {
	input := encodeFirstFrame(t, &wire.Envelope{Heartbeat: &wire.Heartbeat{LinkID: 1}, IsDirectoryRequest: true})
	for size := range input {
		if _, err := decodeFirstFrame(input[:size]); err == nil {
			t.Errorf("the first %d of %d bytes decode without an error", size, len(input))
		}
	}
}

// BenchmarkFirstHeartbeat is the codec's cost for a new connection.
func BenchmarkFirstHeartbeat(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		if _, err := decodeFirstFrame(encodeFirstFrame(b, newNumberedEnvelope(1))); err != nil {
			b.Fatal(err)
		}
	}
}
