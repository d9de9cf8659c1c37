package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

var datedRecorderCapabilities = profile.Capabilities{HasAudioRED: true, HasAudioNACK: true, HasAllAudio: true, HasCapture: true}

// isProvenQuiet reports whether the recorder has been told that a source of sender had nothing to record at instant.
func (c *testClient) isProvenQuiet(sender *testClient, source activity.Source, instant eventloop.Time) (isQuiet bool) {
	for _, report := range c.activities {
		for _, period := range report.Periods {
			if report.MemberID == sender.id && report.Source == source && period.Start <= instant && instant <= period.End {
				if isQuiet = true; period.IsLost {
					return false
				}
			}
		}
	}
	return isQuiet
}

// expectQuiet checks every 20 ms of the next duration, except for its edges, once the reports have arrived.
func (c *testClient) expectQuiet(sender *testClient, source activity.Source, duration time.Duration, expected bool) {
	c.call.t.Helper()
	const margin = 60 * time.Millisecond
	startTime, t := c.call.loop.Now(), c.call.t
	c.call.loop.RunFor(duration)
	t.Cleanup(func() {
		c.call.loop.RunFor(2 * time.Second)
		for instant := startTime.Add(margin); instant < startTime.Add(duration-margin); instant = instant.Add(20 * time.Millisecond) {
			if c.isProvenQuiet(sender, source, instant) != expected {
				t.Errorf("the proof of silence at %v is %t, expected %t", instant.Sub(testStartTime), !expected, expected)
				return
			}
		}
	})
}

// addPausingSpeaker adds a client that sends audio only while *isSpeaking, and otherwise RTCP, as the Go SDK does.
func (c *testCall) addPausingSpeaker(isSpeaking *bool) *testClient {
	client := c.addClient(clientConfig{up: goodLink, down: goodLink})
	client.participant.SetPublishing(protocol.Publishing{Microphone: true})
	client.sender.SetPublishing(protocol.Publishing{Microphone: true})
	c.loop.RunEvery(100*time.Millisecond, func() { client.SendRTCP(rtppacket.AppendReceiverReport(nil, 1, make([]rtppacket.ReportBlock, 1))) })
	c.loop.RunEvery(time.Second/audioFrameRate, func() {
		if *isSpeaking {
			client.sender.SendAudio(&uplink.AudioFrame{CaptureTime: c.loop.Now(), Level: 20, Data: append([]byte{0x78}, make([]byte, 79)...)})
		}
	})
	return client
}

func TestPausesAreProvenAndOutagesAreNot(t *testing.T) {
	for name, addClients := range map[string]func(*testing.T, *bool) (speaker *testClient, call *testCall){
		"one worker": func(t *testing.T, isSpeaking *bool) (*testClient, *testCall) {
			call := newTestCall(t)
			return call.addPausingSpeaker(isSpeaking), call
		},
		"two regions": func(t *testing.T, isSpeaking *bool) (*testClient, *testCall) {
			call := newSectionCall(t, "eu", "us")
			for _, owner := range call.owners {
				for _, partition := range owner.partitions {
					partition.SetProof(beacon.Proof{Ownership: []beacon.Term{{End: eventloop.Never}}})
				}
			}
			return call.selectSection(1).addPausingSpeaker(isSpeaking), call.selectSection(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			isSpeaking := false
			speaker, call := addClients(t, &isSpeaking)
			recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
			recorder.acceptsAnyMedia = true
			call.loop.RunFor(time.Second)
			for _, outage := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
				for _, dropsRTCP := range []bool{true, false} {
					recorder.expectQuiet(speaker, activity.Microphone, 2*time.Second, true)
					isSpeaking = true
					recorder.expectQuiet(speaker, activity.Microphone, 3*time.Second, false)
					speaker.interceptRTP, speaker.dropsRTCP = func([]byte) []byte { return nil }, dropsRTCP
					recorder.expectQuiet(speaker, activity.Microphone, outage, false)
					speaker.interceptRTP, speaker.dropsRTCP = nil, false
					recorder.expectQuiet(speaker, activity.Microphone, time.Second, false)
					isSpeaking = false
				}
			}
		})
	}
}

// loseEndOfSpeech drops the last 200 ms of a speaker's speech, and calls next 1.3 s into the pause.
func loseEndOfSpeech(t *testing.T, next func(speaker *testClient, isSpeaking *bool)) {
	call, isSpeaking := newTestCall(t), true
	speaker := call.addPausingSpeaker(&isSpeaking)
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	recorder.acceptsAnyMedia = true
	call.loop.RunFor(2 * time.Second)
	speaker.interceptRTP = func([]byte) []byte { return nil }
	recorder.expectQuiet(speaker, activity.Microphone, 200*time.Millisecond, false)
	isSpeaking = false
	call.loop.RunFor(1300 * time.Millisecond)
	speaker.interceptRTP = nil
	next(speaker, &isSpeaking)
}

func TestLostEndOfSpeechIsNotProvenQuietAfterALaterOutage(t *testing.T) {
	loseEndOfSpeech(t, func(speaker *testClient, isSpeaking *bool) {
		speaker.dropsRTCP = true
		speaker.call.loop.RunFor(700 * time.Millisecond)
		speaker.dropsRTCP = false
		speaker.call.loop.RunFor(time.Second)
		*isSpeaking = true
	})
}

func TestLostEndOfSpeechIsNotProvenQuietAfterAMute(t *testing.T) {
	expectedfailure.Mark(t, "only a later audio packet reveals a loss")
	loseEndOfSpeech(t, func(speaker *testClient, _ *bool) { speaker.participant.SetPublishing(protocol.Publishing{}) })
}

func TestLostBurstIsNotProvenQuietAfterALaterOutage(t *testing.T) {
	expectedfailure.Mark(t, "after an outage, missing packets count as those of the outage or of the previous speech")
	call, isSpeaking := newTestCall(t), true
	speaker := call.addPausingSpeaker(&isSpeaking)
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	recorder.acceptsAnyMedia = true
	call.loop.RunFor(2 * time.Second)
	isSpeaking = false
	call.loop.RunFor(1200 * time.Millisecond)
	isSpeaking, speaker.interceptRTP = true, func([]byte) []byte { return nil }
	recorder.expectQuiet(speaker, activity.Microphone, 200*time.Millisecond, false)
	isSpeaking = false
	call.loop.RunFor(1300 * time.Millisecond)
	speaker.dropsRTCP = true
	call.loop.RunFor(700 * time.Millisecond)
	isSpeaking, speaker.interceptRTP, speaker.dropsRTCP = true, nil, false
}

func TestSpeechThatIsSentLateIsNotProvenQuiet(t *testing.T) {
	const latency = 400 * time.Millisecond
	call, isSpeaking := newTestCall(t), false
	speaker := call.addPausingSpeaker(&isSpeaking)
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	recorder.acceptsAnyMedia = true
	call.loop.RunFor(time.Second)
	call.loop.RunEvery(time.Second/audioFrameRate, func() {
		speaker.sender.SendAudio(&uplink.AudioFrame{CaptureTime: call.loop.Now().Add(-latency), Level: 20, Data: append([]byte{0x78}, make([]byte, 79)...)})
	})
	call.loop.RunFor(latency)
	recorder.expectQuiet(speaker, activity.Microphone, 5*time.Second, false)
}

func TestSourceThatComesOnAfterAnOutageCountsFromItsStart(t *testing.T) {
	for delay, countsFromOutage := range map[time.Duration]bool{500 * time.Millisecond: true, 5 * time.Second: false} {
		call, isSpeaking := newTestCall(t), false
		speaker := call.addPausingSpeaker(&isSpeaking)
		speaker.participant.SetPublishing(protocol.Publishing{})
		recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
		call.loop.RunFor(2 * time.Second)
		expected := call.loop.Now()
		speaker.dropsRTCP = true
		call.loop.RunFor(4 * time.Second)
		speaker.dropsRTCP = false
		if call.loop.RunFor(delay); !countsFromOutage {
			expected = call.loop.Now()
		}
		speaker.participant.SetPublishing(protocol.Publishing{Microphone: true})
		call.loop.RunFor(time.Second)
		if actual := recorder.activities[len(recorder.activities)-1].OnTime; actual.Sub(expected).Abs() > 200*time.Millisecond {
			t.Errorf("with a delay of %s the source is on from %s, expected %s", delay, actual.Sub(testStartTime), expected.Sub(testStartTime))
		}
	}
}

func TestOnlyAnIdleScreenIsProvenIdle(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, 8*time.Second)
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	recorder.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 2160},
	}})
	recorder.expectQuiet(screen.testClient, activity.Screen, 3*time.Second, false)
	screen.interceptRTP, screen.dropsRTCP = func([]byte) []byte { return nil }, true
	recorder.expectQuiet(screen.testClient, activity.Screen, time.Second, false)
	screen.interceptRTP, screen.dropsRTCP = nil, false
	call.loop.RunFor(4 * time.Second)
	recorder.expectQuiet(screen.testClient, activity.Screen, 20*time.Second, true)
}

func TestTileWithoutHistoryGetsNoEarlierPictureOfAnIdleScreen(t *testing.T) {
	for name, test := range map[string]struct {
		activeDuration time.Duration
		hasPicture     bool
	}{"one picture": {time.Second * 3 / 2 / frameRate, true}, "many pictures": {5 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			call := newTestCall(t)
			screen := startScreenAt(call, 100*bwe.Kbps, test.activeDuration)
			call.loop.RunFor(10 * time.Second)
			recorder := call.addClient(clientConfig{capabilities: recorderCapabilities, up: goodLink, down: goodLink})
			recorder.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
				{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 2160, OmitsHistory: true},
			}})
			if pictures := recorder.collectPictures(10 * time.Second); len(pictures) > 0 != test.hasPicture {
				t.Errorf("the recorder has %d pictures, expected any only if the present one is a keyframe", len(pictures))
			}
			screen.encodePicture(call.loop.Now())
			if pictures := recorder.collectPictures(time.Second); len(pictures) != 1 {
				t.Errorf("the recorder has %d pictures of the next change, expected 1", len(pictures))
			}
		})
	}
}

func TestTileWithoutHistoryGetsEachPictureOnceAndAtItsTime(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, time.Second*3/2/frameRate)
	call.loop.RunFor(10 * time.Second)
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	recorder.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 2160, OmitsHistory: true},
	}})
	for deadline := call.loop.Now().Add(10 * time.Second); len(recorder.collectPictures(50*time.Millisecond)) == 0; {
		if call.loop.Now() > deadline {
			t.Fatal("the recorder has no picture after 10 s")
		}
	}
	changeTime := call.loop.Now()
	screen.encodePicture(changeTime)
	pictures := recorder.collectPictures(3 * time.Second)
	if len(pictures) != 1 {
		t.Fatalf("the recorder has %d further pictures, expected only the next change", len(pictures))
	}
	if timeError := pictures[0].header.CaptureTime.Sub(changeTime); timeError.Abs() > 50*time.Millisecond {
		t.Errorf("the CaptureTime of the next change is off by %s, expected at most 50 ms", timeError)
	}
}

// A browser's timestamps count samples, so they omit the time in which its track has delivered none.
func TestSoundAfterAStallOfTheCaptureKeepsItsTrueTime(t *testing.T) {
	call := newTestCall(t)
	speaker := call.addClient(clientConfig{up: goodLink, down: goodLink})
	speaker.participant.SetPublishing(protocol.Publishing{Microphone: true})
	speaker.sender.SetPublishing(protocol.Publishing{Microphone: true})
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	sendSound := func() {
		for range audioFrameRate {
			data := append(binary.BigEndian.AppendUint64(nil, uint64(call.loop.Now())), make([]byte, 72)...)
			speaker.sender.SendAudio(&uplink.AudioFrame{CaptureTime: call.loop.Now(), Level: 20, Data: data})
			call.loop.RunFor(time.Second / audioFrameRate)
		}
	}
	for range 6 {
		sendSound()
	}
	const stall = 4 * time.Second
	speaker.dropsRTCP = true
	call.loop.RunFor(stall)
	speaker.sender.AdvanceAudioClock(-stall, false)
	recorder.audioClockErrors = nil
	sendSound()
	if errors := recorder.audioClockErrors; len(errors) < audioFrameRate/2 || slices.Min(errors).Abs() > 50*time.Millisecond || slices.Max(errors) > 50*time.Millisecond {
		t.Errorf("the errors of the capture times are %v, expected at most 50 ms", errors)
	}
}

func TestQuietSoundInLongPacketsIsRelayed(t *testing.T) {
	const packetDuration = 120 * time.Millisecond
	call := newSpreadCall(t)
	speaker := call.selectPartition(0).addClient(clientConfig{up: goodLink, down: goodLink})
	speaker.participant.SetPublishing(protocol.Publishing{Microphone: true})
	speaker.sender.SetPublishing(protocol.Publishing{Microphone: true})
	listener := call.selectPartition(1).addClient(clientConfig{up: goodLink, down: goodLink})
	call.loop.RunEvery(packetDuration, func() {
		speaker.sender.SendAudio(&uplink.AudioFrame{CaptureTime: call.loop.Now(), Level: profile.SpeechLevel + 5, Data: make([]byte, 80)})
	})
	call.loop.RunFor(20 * packetDuration)
	if count := listener.audioCounts[speaker.id]; count < 17 {
		t.Errorf("expected at least 17 of 20 packets in the other partition, actual %d", count)
	}
}

func TestProofOfAPauseNamesTheFramesAtItsEdges(t *testing.T) {
	call, isSpeaking := newSectionCall(t, "eu", "us"), true
	call.proveOwnership()
	call.selectSection(1).addPausingSpeaker(&isSpeaking)
	recorder := call.selectSection(0).addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	recorder.acceptsAnyMedia = true
	for range 3 {
		call.loop.RunFor(time.Second)
		isSpeaking = !isSpeaking
	}
	expected := activity.ComputeChecksum(append([]byte{0x78}, make([]byte, 79)...))
	periods := recorder.activities[len(recorder.activities)-1].Periods
	if len(periods) != 1 || periods[0].PreviousChecksum != expected || periods[0].NextChecksum != expected {
		t.Errorf("expected one period with both checksums %d, actual %+v", expected, periods)
	}
}
