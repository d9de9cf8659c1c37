package sdk

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	keepaliveInterval = 100 * time.Millisecond
	// audioIdleTimeout exceeds the 400 ms between the comfort noise frames of a silent microphone.
	audioIdleTimeout = 420 * time.Millisecond
	// networkChangePeriod covers the ICE checks that validate a new address.
	networkChangePeriod = 2 * time.Second
)

// keepalive sends RTCP in place of the audio that a browser would send. A node counts only SRTP and SRTCP as
// input: without any it takes a member with a microphone for offline, and does not follow a change of address.
type keepalive struct {
	timer *eventloop.Timer
	// audioTime is when the application last sent a frame. networkChangeTime is 0 before the first change.
	audioTime, networkChangeTime eventloop.Time
}

func (k *keepalive) start(m *media) {
	client := m.session.client
	k.audioTime = client.loop.Now()
	k.timer = client.loop.RunEvery(keepaliveInterval, func() {
		now := client.loop.Now()
		isMoving := k.networkChangeTime != 0 && now.Sub(k.networkChangeTime) < networkChangePeriod
		if now.Sub(k.audioTime) >= audioIdleTimeout && (client.publishing.Microphone || isMoving) {
			m.receiver.SendEmptyReport()
		}
	})
}
