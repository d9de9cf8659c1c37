package audio

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// minSpeechPackets is how many a slot must have sent to count. Fewer may all be lost, just before the next failure.
const minSpeechPackets = 5

// GetSpeechTime returns the capture time of the latest speech in the slots, or 0. The true time may be later by margin.
func (a *Slots) GetSpeechTime() (speechTime eventloop.Time, margin time.Duration) {
	for index := range a.slots {
		slot := &a.slots[index]
		if slotTime := slot.getSpeechTime(slot.timeline.SendTime); slotTime > speechTime {
			speechTime, margin = slotTime, slot.source.GetSpeechMargin()
		}
	}
	return speechTime, margin
}

// GetSpeechTime returns the capture time of the latest speech that the slot had sent by sendTime, or 0.
func (s *slotState) getSpeechTime(sendTime eventloop.Time) eventloop.Time {
	if s.source == nil || s.timeline.PacketCount < minSpeechPackets {
		return 0
	}
	return min(sendTime.Add(-s.source.SpeechDelay), s.speechTime)
}

// GetSentSpeechTime returns the capture time of the latest speech that the slot with index had sent by sendTime, or 0.
func (a *Slots) GetSentSpeechTime(index int, sendTime eventloop.Time) eventloop.Time {
	return a.slots[index].getSpeechTime(sendTime)
}
