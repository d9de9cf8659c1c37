package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestEndOfSpeechIsNoInterruption(t *testing.T) {
	for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 20 * time.Millisecond {
		c := newCall(t)
		c.client.publishing.Microphone = false
		sender := c.addSender(protocol.Publishing{Microphone: true})
		c.loop.RunFor(2*time.Second + offset)
		c.client.config.HandleInterruption = func(event AudioInterrupted) {
			t.Errorf("a pause after %v is an interruption of %v", offset, event.EndTime.Sub(event.StartTime))
		}
		sender.audioTimer.Stop()
		c.loop.RunFor(2 * time.Second)
	}
}
