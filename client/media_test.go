package client

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

const audioFrameDuration = 20 * time.Millisecond

func TestAudioCaptureTimesFollowThePacketDurations(t *testing.T) {
	var clock audioClock
	expected := Time(time.Hour)
	for index := range 200 {
		duration := time.Duration([]int{10, 60, 20, 120, 40}[index%5]) * time.Millisecond
		now := expected.Add(time.Duration(index%3) * time.Millisecond)
		if step, actual := clock.removeLead(0, now), clock.assignCaptureTime(0, now, duration); step != 0 || actual != expected {
			t.Fatalf("packet %d: expected no step and no offset, actual %v and %v", index, step, actual.Sub(expected))
		}
		expected = expected.Add(duration)
	}
}

func TestAudioCaptureTimesAreContinuous(t *testing.T) {
	const startTime = Time(time.Hour)
	for name, test := range map[string]struct {
		callMillis, expectedMillis []int
		hasCaptureTime             bool
	}{
		"jitter":           {callMillis: []int{0, 23, 38, 61}, expectedMillis: []int{0, 20, 40, 60}},
		"batches":          {callMillis: []int{0, 0, 0, 61, 61}, expectedMillis: []int{0, 20, 40, 60, 80}},
		"stall":            {callMillis: []int{0, 100, 100}, expectedMillis: []int{0, 20, 40}},
		"pause":            {callMillis: []int{0, 400, 421}, expectedMillis: []int{0, 400, 420}},
		"requested jitter": {callMillis: []int{0, 23, 38}, expectedMillis: []int{0, 20, 40}, hasCaptureTime: true},
		"requested gap":    {callMillis: []int{0, 40, 60}, expectedMillis: []int{0, 40, 60}, hasCaptureTime: true},
	} {
		var clock audioClock
		for index, callMillis := range test.callMillis {
			now, requestedTime := startTime.Add(time.Duration(callMillis)*time.Millisecond), Time(0)
			if test.hasCaptureTime {
				requestedTime = now
			}
			actual := clock.assignCaptureTime(requestedTime, now, audioFrameDuration).Sub(startTime)
			if expected := time.Duration(test.expectedMillis[index]) * time.Millisecond; actual != expected {
				t.Errorf("%s: frame %d: expected %v, actual %v", name, index, expected, actual)
			}
		}
	}
}

func TestFramesThatCannotArriveAreRefused(t *testing.T) {
	connectWithRight := func(canPublish bool) *Room {
		options, _ := startGateway(t, func() *protocol.Joined {
			return &protocol.Joined{MemberID: 1, RosterVersion: 1, Rights: protocol.Rights{CanPublish: canPublish}}
		}, nil)
		options.IsSignallingOnly, options.Camera.Layers = false, []Layer{{Width: 320, Height: 180, MaxBitrate: 100_000}}
		room := connectRoom(t, options)
		t.Cleanup(room.Close)
		return room
	}
	expectError := func(err error, expected string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
	audio, video := AudioFrame{Data: make([]byte, 1023)}, VideoFrame{Source: protocol.SourceCamera, CaptureTime: ReadClock()}
	expectError(connectWithRight(false).SendAudio(audio), "right to publish")

	room := connectWithRight(true)
	expectError(room.SendAudio(audio), `"microphone" was never turned on`)
	for _, publishing := range []protocol.Publishing{{Microphone: true}, {}} {
		if err := room.SetPublishing(publishing); err != nil {
			t.Fatal(err)
		}
		if err := room.SendAudio(audio); err != nil {
			t.Errorf("SendAudio with %+v: %v", publishing, err)
		}
	}
	expectError(room.SendVideo(video), `"camera" was never turned on`)
	expectError(room.SendAudio(AudioFrame{Data: make([]byte, 1024)}), "1024 bytes")
	expectError(room.SendAudio(AudioFrame{Data: []byte{0x88, 0}}), "Opus packet of 5ms")
	expectError(room.SendAudio(AudioFrame{Data: []byte{0xfb, 7}}), "Opus packet of 140ms")
	expectError(room.SendAudio(AudioFrame{Data: audio.Data, Level: 128}), "Level 128")
}

func TestMediaSocketUsesIPv4OnKernelWithoutIPv6(t *testing.T) {
	expected := &udp.Socket{}
	actual, err := openMediaSocket(func(config udp.Config, _ udp.Handler) (*udp.Socket, error) {
		if config.Address.Addr().Is6() {
			return nil, fmt.Errorf("listen: %w", syscall.EAFNOSUPPORT)
		}
		return expected, nil
	}, nil)
	if actual != expected || err != nil {
		t.Errorf("expected the IPv4 socket, actual error %v", err)
	}
}

func TestAudioLeadIsRemovedOnlyAfterABacklog(t *testing.T) {
	const startTime = Time(time.Hour)
	for name, test := range map[string]struct {
		batchInterval, stallDuration time.Duration
		expectedStepCount            int
	}{
		"short stall":  {audioFrameDuration, 200 * time.Millisecond, 1},
		"long stall":   {audioFrameDuration, 2 * time.Second, 1},
		"long batches": {2 * time.Second, 0, 0},
	} {
		var clock audioClock
		var totalStep, skew time.Duration
		var previousRTPTime Time
		stepCount := 0
		for index := range 500 {
			elapsed := time.Duration(index) * audioFrameDuration
			now := startTime.Add(elapsed.Truncate(test.batchInterval))
			if index >= 50 && test.stallDuration > 0 {
				now = max(now, startTime.Add(50*audioFrameDuration+test.stallDuration))
			}
			if step := clock.removeLead(0, now); step != 0 {
				totalStep, stepCount = totalStep+step, stepCount+1
			}
			captureTime := clock.assignCaptureTime(0, now, audioFrameDuration)
			rtpTime := captureTime.Add(totalStep)
			if interval := rtpTime.Sub(previousRTPTime); index != 0 && index != 50 && interval != audioFrameDuration {
				t.Errorf("%s: frame %d: expected an RTP interval of %v, actual %v", name, index, audioFrameDuration, interval)
			}
			previousRTPTime, skew = rtpTime, captureTime.Sub(startTime)-elapsed
		}
		if skew != 0 || stepCount != test.expectedStepCount {
			t.Errorf("%s: expected no skew and %d steps, actual %v and %d", name, test.expectedStepCount, skew, stepCount)
		}
	}
}

func TestSubscribeRefusesTilesThatTheGatewayWould(t *testing.T) {
	options, _ := startGateway(t, func() *protocol.Joined { return &protocol.Joined{MemberID: 1, RosterVersion: 1} }, nil)
	room := connectRoom(t, options)
	defer room.Close()
	tiles := make([]protocol.Tile, protocol.MaxTiles+1)
	for index := range tiles {
		tiles[index].Track = protocol.Track{MemberID: protocol.MemberID(index + 2), Source: protocol.SourceCamera}
	}
	for expected, invalid := range map[string][]protocol.Tile{"the limit is 256": tiles, "repeats the camera": {tiles[0], tiles[0]}, "source": {{}}} {
		if err := room.Subscribe(invalid...); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
	if err := room.Subscribe(tiles[:protocol.MaxTiles]...); err != nil {
		t.Errorf("expected no error for %d tiles, actual %v", protocol.MaxTiles, err)
	}
}
