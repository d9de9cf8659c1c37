package devcluster

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// measureStream sends messageCount messages of messageBytes, interval apart, and returns their sorted delays.
func measureStream(
	t *testing.T, path StreamPath, messageCount, messageBytes int, interval time.Duration,
) (delays []time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		inputReader, inputWriter := io.Pipe()
		outputReader, outputWriter := io.Pipe()
		path.WaitUntilOpen = func() {}
		start := time.Now()
		go func() {
			defer inputWriter.Close()
			for index := range messageCount {
				time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
				_, _ = inputWriter.Write(bytes.Repeat([]byte{byte(index)}, messageBytes))
			}
		}()
		go func() {
			defer outputWriter.Close()
			path.CopyStream(outputWriter, inputReader)
		}()
		message := make([]byte, messageBytes)
		for index := range messageCount {
			if _, err := io.ReadFull(outputReader, message); err != nil || message[0] != byte(index) {
				t.Fatalf("message %d: actual first byte %d, error %v", index, message[0], err)
			}
			delays = append(delays, time.Since(start)-time.Duration(index)*interval)
		}
		if rest, _ := io.ReadAll(outputReader); len(rest) > 0 {
			t.Errorf("expected the end of the stream, actual %d more bytes", len(rest))
		}
		time.Sleep(time.Minute)
	})
	slices.Sort(delays)
	return delays
}

func TestStreamAddsHalfTheRoundTrip(t *testing.T) {
	delays := measureStream(t, StreamPath{Path: Path{RoundTrip: 200 * time.Millisecond}}, 100, 100, time.Millisecond)
	if expected := 100 * time.Millisecond; delays[0] != expected || delays[99] != expected {
		t.Errorf("delays: expected %s, actual %s to %s", expected, delays[0], delays[99])
	}
}

func TestStreamRetransmitsLostChunksInOrder(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	lossy := &Shaper{}
	lossy.SetImpairment(0.05, 0)
	for name, path := range map[string]StreamPath{
		"path":   {Path: Path{RoundTrip: roundTrip, LossShare: 0.05}},
		"shaper": {Path: Path{RoundTrip: roundTrip}, Shapers: []*Shaper{lossy}},
	} {
		// Later messages reveal a loss before the retransmission timeout does.
		delays := measureStream(t, path, 5000, 100, 20*time.Millisecond)
		if median, tail := delays[2500], delays[4850]; median != roundTrip/2 ||
			tail < 3*roundTrip/2 || tail >= minRetransmissionTimeout {
			t.Errorf("loss of the %s: expected a median of %s and a p97 of %s to %s, actual %s and %s",
				name, roundTrip/2, 3*roundTrip/2, minRetransmissionTimeout, median, tail)
		}
	}
}

func TestStreamKeepsToTheRateLimit(t *testing.T) {
	shaper := &Shaper{}
	shaper.SetImpairment(0, 8*bwe.Mbps)
	delays := measureStream(t, StreamPath{Shapers: []*Shaper{shaper}}, 100, 10_000, 0)
	if actual := delays[99]; actual < time.Second || actual > 1010*time.Millisecond {
		t.Errorf("1 MB at 8 Mbps: expected 1s to 1.01s, actual %s", actual)
	}
}

func TestShaperDelaysAndThenDrops(t *testing.T) {
	shaper := &Shaper{}
	shaper.SetImpairment(0, 8*bwe.Mbps)
	for number := 1; number <= 60; number++ {
		delay, isDropped := shaper.AdmitPacket(0, 1000)
		if isDropped != (number > 50) || delay != time.Duration(min(number, 50))*time.Millisecond {
			t.Fatalf("packet %d: delay %s, dropped %t", number, delay, isDropped)
		}
	}
}
