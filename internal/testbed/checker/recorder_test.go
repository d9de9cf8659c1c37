package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/downlink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
	"github.com/curvato/steadycall/protocol"
)

func newTestRecorder() (*Recorder, *eventloop.Loop) {
	plan, loop := newTestPlan(2), eventloop.New(0)
	return NewRecorder(RecorderConfig{Loop: loop, Plan: plan, Member: plan.Participants[0]}), loop
}

func buildDecodedFrame(tag testmedia.VideoTag) *downlink.VideoFrame {
	return &downlink.VideoFrame{Data: buildFrame(tag), Size: tag.Size, IsPictureEnd: true}
}

func buildAudioFrame(captureAt time.Duration) *downlink.AudioFrame {
	frame := &downlink.AudioFrame{Data: make([]byte, 80)}
	testmedia.AudioTag{Sender: 1, CaptureAt: captureAt}.Write(frame.Data)
	return frame
}

func TestLipSyncIgnoresACommonClockOffset(t *testing.T) {
	recorder, loop := newTestRecorder()
	loop.SetNow(eventloop.Time(100 * millisecond))
	audio, video := buildAudioFrame(40*millisecond), buildDecodedFrame(buildTag(1, 0, 0))
	audio.CaptureTime, video.CaptureTime, video.Slot = eventloop.Time(time.Hour+40*millisecond), eventloop.Time(time.Hour+(33-62)*millisecond), 4
	recorder.HandleAudioFrame(audio)
	recorder.HandleVideoFrame(video)
	lipSync := recorder.Finish().LipSync
	if offset, _ := lipSync.Offsets.GetQuantile(1); offset != 65*millisecond || lipSync.FrameCount != 1 || lipSync.PairedCount != 0 {
		t.Errorf("expected one unpaired frame in the bin up to 65ms, actual offset %s, %d frames, %d paired", offset, lipSync.FrameCount, lipSync.PairedCount)
	}
}

func TestOnlyUniqueOnTimeVideoCounts(t *testing.T) {
	recorder, loop := newTestRecorder()
	decode := func(number uint32, delay time.Duration) {
		tag := buildTag(1, 0, number)
		loop.SetNow(eventloop.Time(tag.CaptureAt + delay))
		recorder.HandleVideoFrame(buildDecodedFrame(tag))
	}
	decode(0, 100*millisecond)
	decode(0, 110*millisecond)
	decode(4, 401*millisecond)
	decode(8, 400*millisecond)
	decode(12, 280*millisecond)
	decode(10, 380*millisecond)
	record := recorder.Finish()
	expectViolation(t, &record.Findings, PromiseDecodability, "")
	tile := record.Tiles[0]
	if expected := (Spans{{33 * millisecond, 33*millisecond + 1}, {297 * millisecond, 429*millisecond + 1}}); !slices.Equal(tile.Playing, expected) {
		t.Errorf("Playing: expected %v, actual %v", expected, tile.Playing)
	}
	if actual := tile.OnTimeBytes.Sum(Spans{{0, time.Minute}}); actual != 400 {
		t.Errorf("OnTimeBytes: expected 400, actual %g", actual)
	}
}

func TestReceiverSideCorruptionIsAViolation(t *testing.T) {
	recorder, _ := newTestRecorder()
	truncated := buildDecodedFrame(buildTag(1, 0, 0))
	truncated.Size--
	recorder.HandleVideoFrame(truncated)
	recorder.HandleVideoFrame(buildDecodedFrame(buildTag(1, 0, 4)))
	findings := &recorder.Finish().Findings
	expectViolation(t, findings, PromiseDecodability, "corrupt frame of 99 bytes")
	expectViolation(t, findings, PromiseDecodability, "frame 0, was not decoded")
}

func TestOnlyOnTimeAudioCounts(t *testing.T) {
	recorder, loop := newTestRecorder()
	loop.SetNow(eventloop.Time(second))
	for _, captureAt := range []time.Duration{620 * millisecond, 580 * millisecond, 600 * millisecond, 600 * millisecond} {
		recorder.HandleAudioFrame(buildAudioFrame(captureAt))
	}
	if expected, actual := (Spans{{600 * millisecond, 640 * millisecond}}), recorder.Finish().FindVoice(1).OnTime; !slices.Equal(actual, expected) {
		t.Errorf("OnTime: expected %v, actual %v", expected, actual)
	}
}

func TestSpeechCountsFromAdmission(t *testing.T) {
	recorder, loop := newTestRecorder()
	recorder.HandleSpokenFrame(0)
	loop.RunFor(second)
	recorder.HandleEvent(sdk.Joined{})
	recorder.HandleSpokenFrame(second)
	if expected, actual := (Spans{{second, 1020 * millisecond}}), recorder.Finish().Spoken; !slices.Equal(actual, expected) {
		t.Errorf("Spoken: expected %v, actual %v", expected, actual)
	}
}

func TestPausesFollowSlots(t *testing.T) {
	recorder, loop := newTestRecorder()
	track := protocol.Track{MemberID: 7, Source: protocol.SourceCamera}
	recorder.HandleLayout([]ShownTile{{protocol.Tile{Track: track, Height: 720}, "m1"}})
	for _, reason := range []protocol.PauseReason{protocol.PauseSender, protocol.PauseSender, "", protocol.PauseDownlink} {
		loop.RunFor(second)
		recorder.HandleEvent(sdk.SlotsChanged{Slots: protocol.Slots{Tiles: []protocol.TileState{{Track: track, Paused: reason}}}})
	}
	expected := []Pause{{Span{second, 3 * second}, protocol.PauseSender}, {Span{4 * second, scenario.Forever}, protocol.PauseDownlink}}
	if actual := recorder.Finish().Tiles[0].Pauses; !slices.Equal(actual, expected) {
		t.Errorf("Pauses: expected %v, actual %v", expected, actual)
	}
}

func TestOnlyACapacityRefusalRestartsTheJoinClock(t *testing.T) {
	recorder, loop := newTestRecorder()
	for _, code := range []protocol.ErrorCode{protocol.ErrorNoCapacity, protocol.ErrorUnavailable, protocol.ErrorUnavailable} {
		loop.RunFor(second)
		recorder.HandleEvent(sdk.JoinRequested{})
		recorder.HandleEvent(sdk.Refused{Error: protocol.Error{Code: code}, WillRetry: true})
	}
	if history := recorder.Finish().History; history.JoinRequestAt != second || history.AdmissionRequestAt != 2*second || history.RefusalCount != 3 {
		t.Errorf("expected requests at 1s and 2s with 3 refusals, actual %+v", history)
	}
}

func TestOnlyAShownPictureEndsAGapAndEverySharpPictureHasADelay(t *testing.T) {
	recorder, loop := newTestRecorder()
	recorder.HandleEvent(sdk.JoinRequested{})
	const captureAt = JoinGracePeriod + second
	decodeFrame := func(layer int, number uint32, offset, delay time.Duration) *downlink.VideoFrame {
		tag := buildTag(1, layer, number)
		tag.CaptureAt = captureAt + offset
		loop.SetNow(eventloop.Time(tag.CaptureAt + delay))
		frame := buildDecodedFrame(tag)
		frame.DecodeTime = loop.Now()
		recorder.HandleDecodedFrame(frame)
		return frame
	}
	decodeFrame(testmedia.FallbackLayer, 0, 0, 50*millisecond)
	shown := decodeFrame(testmedia.FallbackLayer, 4, 100*millisecond, 100*millisecond)
	loop.SetNow(eventloop.Time(captureAt + 500*millisecond))
	recorder.HandleShownFrame(shown)
	decodeFrame(0, 0, 0, 900*millisecond)
	record := recorder.Finish()
	if expected, actual := captureAt+500*millisecond, record.Tiles[0].Arrivals.FindFirstAfter(captureAt-second).At; actual != expected {
		t.Errorf("end of the gap: expected %s, actual %s", expected, actual)
	}
	var delays DelayHistogram
	for _, histogram := range record.Delays {
		delays.Merge(histogram)
	}
	minDelay, _ := delays.GetQuantile(0.01)
	maxDelay, _ := delays.GetQuantile(1)
	if minDelay < 100*millisecond || minDelay > 105*millisecond || maxDelay < 900*millisecond {
		t.Errorf("delays: expected those of the shown fallback frame and the sharp one, 100ms and 900ms, actual %s and %s", minDelay, maxDelay)
	}
}
