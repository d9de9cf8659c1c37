package twcc

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	startTime  = eventloop.Time(1_800_000_000 * time.Second)
	packetSize = 100
)

// exchangeFeedback passes all pending feedback to history, after pion has accepted it.
func exchangeFeedback(t *testing.T, recorder *Recorder, history *History) (results []bwe.PacketResult) {
	t.Helper()
	for recorder.HasFeedback() {
		data := recorder.AppendFeedback(nil, 1, 2)
		if err := new(rtcp.TransportLayerCC).Unmarshal(data); err != nil || len(data) > MaxFeedbackSize {
			t.Fatalf("feedback of %d bytes: %v", len(data), err)
		}
		packet, _, _ := rtppacket.ParseRTCP(data)
		batch, err := history.HandleFeedback(packet.Body)
		if err != nil {
			t.Fatal(err)
		}
		results = append(results, batch...)
	}
	return results
}

func TestFeedbackReportsEachPacketOnceWithItsArrival(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var recorder Recorder
	history, now := NewHistory(65000), startTime
	arrivals := map[int64]eventloop.Time{}
	var clockOffset time.Duration
	for range 200 {
		loss := []float64{0, 0.1, 0.9}[random.IntN(3)]
		maxGap := []time.Duration{time.Millisecond, 100 * time.Millisecond, 10 * time.Second}[random.IntN(3)]
		count := 2 + random.IntN(700)
		for index := range count {
			now = now.Add(time.Duration(random.Int64N(int64(maxGap))).Truncate(tickDuration))
			if sequence := history.AddPacket(now, packetSize, 0); index == 0 || index == count-1 || random.Float64() >= loss {
				arrivals[sequence] = now
				recorder.HandlePacket(now, uint16(sequence))
			}
		}
		results := exchangeFeedback(t, &recorder, history)
		if len(results) != count || history.GetBytesInFlight() != 0 {
			t.Fatalf("expected %d results and 0 bytes in flight, actual %d and %d", count, len(results), history.GetBytesInFlight())
		}
		for _, result := range results {
			arrival, isReceived := arrivals[result.Sequence]
			if clockOffset == 0 {
				clockOffset = time.Duration(arrival) - result.ArrivalTime
			}
			if result.IsReceived != isReceived || isReceived && result.ArrivalTime+clockOffset != time.Duration(arrival) {
				t.Fatalf("expected arrival %d, actual %+v", arrival, result)
			}
		}
	}
}

func TestLostFeedbackReleasesPacketsWithoutResults(t *testing.T) {
	var recorder Recorder
	history := NewHistory(1)
	for index := range 6 {
		sequence := history.AddPacket(startTime, packetSize, 0)
		if index < 5 {
			recorder.HandlePacket(startTime, uint16(sequence))
		}
		if index == 2 {
			recorder.AppendFeedback(nil, 1, 2)
		}
	}
	results := exchangeFeedback(t, &recorder, history)
	if len(results) != 2 || results[0].Sequence != 4 || history.GetBytesInFlight() != packetSize {
		t.Errorf("expected results for 4 and 5 and one packet in flight, actual %+v and %d bytes", results, history.GetBytesInFlight())
	}
}

func TestReorderedPacketIsNotReturnedTwice(t *testing.T) {
	var recorder Recorder
	history := NewHistory(1)
	for range 4 {
		history.AddPacket(startTime, packetSize, 0)
	}
	recorder.HandlePacket(startTime, 3)
	recorder.HandlePacket(startTime.Add(time.Millisecond), 1)
	if results := exchangeFeedback(t, &recorder, history); len(results) != 3 || results[0].ArrivalTime-results[2].ArrivalTime != time.Millisecond {
		t.Fatalf("expected packet 1 to arrive 1ms after packet 3, actual %+v", results)
	}
	recorder.HandlePacket(startTime.Add(2*time.Millisecond), 2)
	recorder.HandlePacket(startTime.Add(2*time.Millisecond), 4)
	if results := exchangeFeedback(t, &recorder, history); len(results) != 1 || results[0].Sequence != 4 {
		t.Errorf("expected only packet 4, actual %+v", results)
	}
}

func TestSequenceJumpReportsNoLoss(t *testing.T) {
	for _, jump := range []uint16{100, 8000, 40000, 60000} {
		var recorder Recorder
		recorder.HandlePacket(startTime, 10)
		history := NewHistory(10 + jump)
		recorder.HandlePacket(startTime, uint16(history.AddPacket(startTime, packetSize, 0)))
		if results := exchangeFeedback(t, &recorder, history); len(results) != 1 || !results[0].IsReceived {
			t.Errorf("jump %d: expected one received packet, actual %+v", jump, results)
		}
	}
}

func TestFeedbackPathDoesNotAllocate(t *testing.T) {
	var recorder Recorder
	history, buffer := NewHistory(1), make([]byte, 0, MaxFeedbackSize)
	count := testing.AllocsPerRun(100, func() {
		recorder.HandlePacket(startTime, uint16(history.AddPacket(startTime, packetSize, 0)))
		packet, _, _ := rtppacket.ParseRTCP(recorder.AppendFeedback(buffer, 1, 2))
		_, _ = history.HandleFeedback(packet.Body)
	})
	if count != 0 {
		t.Errorf("expected 0 allocations, actual %v", count)
	}
}

func FuzzHistory(f *testing.F) {
	f.Add([]byte("\x00\x02\x00\x04\x00\x00\x01\x00\xd8\x40\x01\xff\xfe\x02"))
	f.Fuzz(func(t *testing.T, body []byte) {
		history := NewHistory(1)
		for range 300 {
			history.AddPacket(startTime, packetSize, 0)
		}
		results, _ := history.HandleFeedback(body)
		remainingCount := 300
		for _, result := range results {
			if int(result.Sequence) <= 300-remainingCount || result.Sequence > 300 {
				t.Fatalf("sequence %d is out of order or was not sent", result.Sequence)
			}
			remainingCount = 300 - int(result.Sequence)
		}
		if repeated, _ := history.HandleFeedback(body); len(repeated) != 0 || history.GetBytesInFlight() != remainingCount*packetSize {
			t.Fatalf("%d repeated results, %d bytes in flight for %d packets", len(repeated), history.GetBytesInFlight(), remainingCount)
		}
	})
}

// FuzzRecorder takes three bytes for each packet: a sequence number and a delay.
func FuzzRecorder(f *testing.F) {
	f.Add([]byte{0, 1, 0, 0, 9, 200, 0, 4, 1, 200, 0, 3})
	f.Fuzz(func(t *testing.T, script []byte) {
		var recorder Recorder
		history, now := NewHistory(1), startTime
		for ; len(script) >= 3; script = script[3:] {
			now = now.Add(time.Duration(script[2]) * time.Duration(script[2]) * time.Millisecond)
			recorder.HandlePacket(now, uint16(script[0])<<8|uint16(script[1]))
			if script[2]%4 == 3 {
				exchangeFeedback(t, &recorder, history)
			}
		}
	})
}
