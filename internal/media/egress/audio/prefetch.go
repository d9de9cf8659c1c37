package audio

import (
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// getNextPacket returns the entry for the next packet of source, or nil if that has no slot.
func (a *Slots) getNextPacket(source *ingest.Microphone) *audioPacket {
	index := a.FindSlot(source)
	if index < 0 {
		return nil
	}
	return &a.slots[index].packets[(a.slots[index].highestSequence+1)%ingest.AudioHistorySize]
}

// PrefetchResends is stage 0 of ResendPackets.
func (a *Slots) PrefetchResends() { prefetch.Fields(a, &a.storage) }

// PrefetchSlots loads the state of each slot, without its packets.
func (a *Slots) PrefetchSlots() {
	for index := range a.storage {
		slot := &a.storage[index]
		prefetch.Fields(slot, &slot.packets)
	}
}

// PrefetchSources loads the activity of each slot's source. It is the stage after PrefetchSlots.
func (a *Slots) PrefetchSources() {
	for index := range a.storage {
		if source := a.storage[index].source; source != nil {
			prefetch.Object(&source.AudibleTime)
		}
	}
}

// PrefetchFrame runs one stage, of 0 to 2, for an imminent ForwardFrame of source; see package prefetch.
func (a *Slots) PrefetchFrame(stage int, source *ingest.Microphone) {
	switch stage {
	case 0:
		a.PrefetchSlots()
	case 1:
		prefetch.Object(a.getNextPacket(source))
	case 2:
		if packet := a.getNextPacket(source); packet != nil {
			prefetch.Spare(packet.data[:0], transmit.MaxPacketSize)
		}
	}
}
