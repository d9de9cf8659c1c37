package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

func (s *stream) releaseSlots() {
	s.stopForwarding()
	for _, slot := range [...]*videoSlot{s.slot, s.nextSlot} {
		if slot != nil {
			slot.stream = nil
		}
	}
	s.slot, s.nextSlot = nil, nil
}

func (v *view) getSharpSlots() []*videoSlot { return v.slots[:v.receiver.config.VideoSlots] }

// assignSlots gives a slot to the sharp stream of each of the first tiles, for as many as there are slots.
func (v *view) assignSlots() {
	for index, t := range v.tiles {
		if s := &t.sharp; index >= len(v.getSharpSlots()) {
			s.releaseSlots()
		} else if s.nextSlot != nil {
			s.nextSlot.stream, s.nextSlot = nil, nil
		}
	}
	if len(v.tiles) > 0 {
		v.inherited = nil
	}
	for _, t := range v.tiles[:min(len(v.tiles), len(v.getSharpSlots()))] {
		s := &t.sharp
		// A screen has no audio to synchronize with, so it avoids the paired slots.
		if s.slot == nil && t.track.IsScreen() {
			s.slot = v.findFreeSlot(profile.AudioSlotCount)
		}
		if s.slot == nil {
			s.slot = v.findFreeSlot(0)
		}
		s.slot.stream = s
	}
}

func (v *view) findFreeSlot(firstIndex int) *videoSlot {
	for _, slot := range v.getSharpSlots() {
		if slot.index >= firstIndex && slot.stream == nil {
			return slot
		}
	}
	return nil
}

// getSlotMember returns the member whose camera a video slot carries, or 0.
func (v *view) getSlotMember(index int) protocol.MemberID {
	if index >= len(v.getSharpSlots()) || v.slots[index].stream == nil || v.slots[index].stream.track.IsScreen() {
		return 0
	}
	return v.slots[index].stream.track.ID.MemberID
}

// pairSpeaker moves the dominant speaker's camera into the video slot that the
// browser synchronizes with the speaker's audio slot. The tile there leaves
// first. Each move waits for a keyframe, so no picture is interrupted.
func (v *view) pairSpeaker() {
	r := v.receiver
	id := protocol.Track{MemberID: r.room.Dominant, Source: protocol.SourceCamera}
	index := slices.IndexFunc(v.tiles, func(t *tile) bool { return t.track.ID == id })
	if index < 0 || v.tiles[index].sharp.slot == nil || v.tiles[index].track.Sender == nil {
		return
	}
	speaker := &v.tiles[index].sharp
	audioIndex := r.audio.findSlot(&speaker.track.Sender.Microphone)
	if audioIndex < 0 || audioIndex >= len(v.getSharpSlots()) {
		return
	}
	switch paired := v.slots[audioIndex]; {
	case paired.stream == nil:
		v.planMove(speaker, paired)
	case paired.stream != speaker && paired.stream.nextSlot == nil:
		if free := v.findFreeSlot(profile.AudioSlotCount); free != nil {
			v.planMove(paired.stream, free)
		}
	}
}

func (v *view) planMove(s *stream, destination *videoSlot) {
	if s.nextSlot != nil {
		s.nextSlot.stream = nil
	}
	s.nextSlot, destination.stream = destination, s
	if s.layer < 0 && s.packetIndex == 0 {
		v.completeMove(s)
	}
}

func (v *view) completeMove(s *stream) {
	s.slot.stream, s.slot, s.nextSlot = nil, s.nextSlot, nil
	v.reportStates()
}
