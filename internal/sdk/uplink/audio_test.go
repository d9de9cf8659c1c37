package uplink

import (
	"testing"
	"time"
)

func TestAdvanceAudioClockKeepsTimestampsContinuous(t *testing.T) {
	const lead, frameDuration, frameTicks = 2 * time.Second, 20 * time.Millisecond, 960
	u := newFastUplink(Config{})
	sendFrame := func(offset time.Duration) uint32 {
		u.sent = nil
		u.SendAudio(&AudioFrame{Data: filler[:40], CaptureTime: u.loop.Now().Add(offset)})
		return u.sent[0].Timestamp
	}
	expected := sendFrame(lead-frameDuration) + frameTicks
	u.AdvanceAudioClock(lead, false)
	if actual := sendFrame(0); actual != expected {
		t.Errorf("expected timestamp %d, actual %d", expected, actual)
	}
}
