package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

const (
	speakerInterval = 100 * time.Millisecond
	// A speaker becomes dominant after promotionTime of speech if the dominant
	// one is silent, and after interruptionTime if louder. Each change may cost keyframes.
	promotionTime    = 600 * time.Millisecond
	interruptionTime = 2500 * time.Millisecond
	// loudnessMargin, in dB, keeps sources of similar loudness from displacing each other.
	loudnessMargin = 6
)

// speakerSet tracks who speaks in a room. It damps video decisions only; audio is admitted at once.
type speakerSet struct {
	room     *Room
	timer    *eventloop.Timer
	sources  []*microphone
	dominant protocol.MemberID
	reported protocol.Speakers
}

func (s *speakerSet) addSource(source *microphone) {
	if !source.isListed && !s.room.relay.isFollower {
		source.isListed = true
		s.sources = append(s.sources, source)
		s.timer.SetNoLaterThan(s.room.engine.loop.Now().RoundUp(speakerInterval))
	}
}

func (s *speakerSet) removeSource(source *microphone) {
	source.isListed = false
	s.sources = removeElement(s.sources, source)
}

func (s *speakerSet) updateSpeakers() {
	now := s.room.engine.loop.Now()
	s.sources = slices.DeleteFunc(s.sources, func(source *microphone) bool {
		source.isListed = now.Sub(source.speechTime) <= hangoverTime
		return !source.isListed
	})
	s.updateDominant(now)
	var storage [profile.AudioSlotCount]protocol.MemberID
	active := storage[:0]
	for _, source := range s.sources[:min(len(s.sources), len(storage))] {
		active = append(active, source.participant.config.MemberID)
	}
	if s.dominant != s.reported.Dominant || !slices.Equal(active, s.reported.Active) {
		s.reported = protocol.Speakers{Dominant: s.dominant, Active: append([]protocol.MemberID{}, active...)}
		s.room.config.HandleSpeakers(s.reported)
	}
	if len(s.sources) > 0 {
		s.timer.SetAt((now + 1).RoundUp(speakerInterval))
	}
}

func (s *speakerSet) updateDominant(now eventloop.Time) {
	requiredTime, bestLoudness := promotionTime, 0.0
	for _, source := range s.sources {
		if source.participant.config.MemberID == s.dominant {
			requiredTime, bestLoudness = interruptionTime, source.loudness+loudnessMargin
		}
	}
	for _, source := range s.sources {
		if loudness := source.getLoudness(now); source.speechTime.Sub(source.speechStart) >= requiredTime && loudness > bestLoudness {
			s.dominant, bestLoudness = source.participant.config.MemberID, loudness
		}
	}
}
