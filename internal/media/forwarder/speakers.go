package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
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
	// isDominantVoice means that the dominant speaker's level varied when it last spoke. Steady noise cannot succeed it.
	isDominantVoice bool
	reported        protocol.Speakers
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

// handleDeparture lets a steady source, such as music or one without audio levels, succeed a dominant speaker whose session has ended.
func (s *speakerSet) handleDeparture(id protocol.MemberID) {
	s.isDominantVoice = s.isDominantVoice && id != s.dominant
}

func (s *speakerSet) updateSpeakers() {
	now := s.room.engine.loop.Now()
	s.sources = slices.DeleteFunc(s.sources, func(source *microphone) bool {
		source.isListed = now.Sub(source.speechTime) <= hangoverTime
		return !source.isListed
	})
	s.updateDominant(now)
	s.promoteListed(now)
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

// promoteListed moves the sources of highest priority to the start of sources, which is the reported part.
func (s *speakerSet) promoteListed(now eventloop.Time) {
	for index := profile.AudioSlotCount; index < len(s.sources); index++ {
		lowestIndex := 0
		for other := 1; other < profile.AudioSlotCount; other++ {
			if s.sources[other].getPriority(now) < s.sources[lowestIndex].getPriority(now) {
				lowestIndex = other
			}
		}
		if s.sources[index].getPriority(now) > s.sources[lowestIndex].getPriority(now)+loudnessMargin {
			s.sources[index], s.sources[lowestIndex] = s.sources[lowestIndex], s.sources[index]
		}
	}
}

func (s *speakerSet) updateDominant(now eventloop.Time) {
	requiredTime, bestPriority := promotionTime, 0.0
	for _, source := range s.sources {
		if source.participant.config.MemberID != s.dominant {
			continue
		}
		if now.Sub(source.speechTime) < speakerInterval/2 {
			s.isDominantVoice = !source.levels.isSteady()
		}
		requiredTime, bestPriority = interruptionTime, source.getPriority(now)-source.getLoudness(now)+source.loudness+loudnessMargin
	}
	for _, source := range s.sources {
		priority, speechDuration, isVoice := source.getPriority(now), source.speechTime.Sub(source.speechStart), !source.levels.isSteady()
		if priority > bestPriority && (isVoice || !s.isDominantVoice) &&
			(speechDuration >= requiredTime || isVoice && !s.isDominantVoice && speechDuration >= promotionTime) {
			s.dominant, s.isDominantVoice, bestPriority = source.participant.config.MemberID, isVoice, priority
		}
	}
}
