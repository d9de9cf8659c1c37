package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

const (
	speakerInterval = 100 * time.Millisecond
	// A speaker becomes dominant after promotionTime of speech if the dominant
	// one is silent, and after interruptionTime if louder. Each change may cost keyframes.
	promotionTime    = 600 * time.Millisecond
	interruptionTime = 2500 * time.Millisecond
)

// speakerSet tracks who speaks in a room. It damps video decisions only; audio is admitted at once.
type speakerSet struct {
	room    *Room
	timer   *eventloop.Timer
	sources []*ingest.Microphone
	// isDominantVoice means that the dominant speaker's level varied when it last spoke. Steady noise cannot succeed it.
	isDominantVoice bool
	reported        protocol.Speakers
}

func (s *speakerSet) addSource(source *ingest.Microphone) {
	if !source.IsListed && !s.room.partitions.isFollower && s.room.sections.ownIndex == 0 {
		source.IsListed = true
		s.sources = append(s.sources, source)
		s.timer.SetNoLaterThan(s.room.engine.worker.Loop.Now().RoundUp(speakerInterval))
	}
}

func (s *speakerSet) removeSource(source *ingest.Microphone) {
	source.IsListed = false
	s.sources = sliceutil.RemoveElement(s.sources, source)
}

// handleDeparture lets a steady source, such as music or one without audio levels, succeed a dominant speaker whose session has ended.
func (s *speakerSet) handleDeparture(id protocol.MemberID) {
	s.isDominantVoice = s.isDominantVoice && id != s.room.egress.Dominant
}

func (s *speakerSet) updateSpeakers() {
	now := s.room.engine.worker.Loop.Now()
	s.sources = slices.DeleteFunc(s.sources, func(source *ingest.Microphone) bool {
		source.IsListed = now.Sub(source.SpeechTime) <= ingest.HangoverTime
		return !source.IsListed
	})
	s.updateDominant(now)
	s.promoteListed(now)
	var storage [profile.AudioSlotCount]protocol.MemberID
	active := storage[:0]
	for _, source := range s.sources[:min(len(s.sources), len(storage))] {
		active = append(active, source.GetMemberID())
	}
	if s.room.egress.Dominant != s.reported.Dominant || !slices.Equal(active, s.reported.Active) {
		s.reported = protocol.Speakers{Dominant: s.room.egress.Dominant, Active: append([]protocol.MemberID{}, active...)}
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
			if s.sources[other].GetPriority(now) < s.sources[lowestIndex].GetPriority(now) {
				lowestIndex = other
			}
		}
		if s.sources[index].GetPriority(now) > s.sources[lowestIndex].GetPriority(now)+ingest.LoudnessMargin {
			s.sources[index], s.sources[lowestIndex] = s.sources[lowestIndex], s.sources[index]
		}
	}
}

func (s *speakerSet) updateDominant(now eventloop.Time) {
	requiredTime, bestPriority := promotionTime, 0.0
	for _, source := range s.sources {
		if source.GetMemberID() != s.room.egress.Dominant {
			continue
		}
		if now.Sub(source.SpeechTime) < speakerInterval/2 {
			s.isDominantVoice = !source.IsSteady()
		}
		requiredTime, bestPriority = interruptionTime, source.GetPriority(now)-source.GetLoudness(now)+source.Loudness+ingest.LoudnessMargin
	}
	for _, source := range s.sources {
		priority, speechDuration, isVoice := source.GetPriority(now), source.SpeechTime.Sub(source.SpeechStart), !source.IsSteady()
		if priority > bestPriority && (isVoice || !s.isDominantVoice) &&
			(speechDuration >= requiredTime || isVoice && !s.isDominantVoice && speechDuration >= promotionTime) {
			s.room.egress.Dominant, s.isDominantVoice, bestPriority = source.GetMemberID(), isVoice, priority
		}
	}
}
