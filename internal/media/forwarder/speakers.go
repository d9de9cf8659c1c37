package forwarder

import (
	"cmp"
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
	room     *Room
	timer    *eventloop.Timer
	sources  []*ingest.Microphone
	reported protocol.Speakers
}

func (s *speakerSet) addSource(source *ingest.Microphone) {
	if !source.IsListed && !s.room.relay.isFollower {
		source.IsListed = true
		s.sources = append(s.sources, source)
		s.timer.SetNoLaterThan(s.room.engine.loop.Now().RoundUp(speakerInterval))
	}
}

func (s *speakerSet) removeSource(source *ingest.Microphone) {
	source.IsListed = false
	s.sources = sliceutil.RemoveElement(s.sources, source)
}

func (s *speakerSet) updateSpeakers() {
	now := s.room.engine.loop.Now()
	s.sources = slices.DeleteFunc(s.sources, func(source *ingest.Microphone) bool {
		source.IsListed = now.Sub(source.SpeechTime) <= ingest.HangoverTime
		return !source.IsListed
	})
	s.updateDominant(now)
	var storage [profile.AudioSlotCount]protocol.MemberID
	active := storage[:0]
	if len(s.sources) > len(storage) {
		slices.SortStableFunc(s.sources, func(first, second *ingest.Microphone) int {
			return s.rankSource(second) - s.rankSource(first)
		})
		slices.SortFunc(s.sources[:len(storage)], func(first, second *ingest.Microphone) int {
			return cmp.Or(cmp.Compare(first.SpeechStart, second.SpeechStart), cmp.Compare(first.MemberID, second.MemberID))
		})
	}
	for _, source := range s.sources[:min(len(s.sources), len(storage))] {
		active = append(active, source.MemberID)
	}
	if s.room.egress.Dominant != s.reported.Dominant || !slices.Equal(active, s.reported.Active) {
		s.reported = protocol.Speakers{Dominant: s.room.egress.Dominant, Active: append([]protocol.MemberID{}, active...)}
		s.room.config.HandleSpeakers(s.reported)
	}
	if len(s.sources) > 0 {
		s.timer.SetAt((now + 1).RoundUp(speakerInterval))
	}
}

// rankSource puts voices above steady noise, and louder sources above quieter ones.
func (s *speakerSet) rankSource(source *ingest.Microphone) int {
	rank := source.GetPeakLoudness()
	if !source.IsSteadyNoise() {
		rank += ingest.SilentLevel
	}
	if slices.Contains(s.reported.Active, source.MemberID) {
		rank += ingest.LoudnessMargin
	}
	return rank
}

func (s *speakerSet) updateDominant(now eventloop.Time) {
	requiredTime, bestLoudness := promotionTime, 0.0
	for _, source := range s.sources {
		if source.MemberID == s.room.egress.Dominant && !source.IsSteadyNoise() {
			requiredTime, bestLoudness = interruptionTime, source.Loudness+ingest.LoudnessMargin
		}
	}
	for _, source := range s.sources {
		loudness := source.GetLoudness(now)
		if source.SpeechTime.Sub(source.SpeechStart) >= requiredTime && loudness > bestLoudness && !source.IsSteadyNoise() {
			s.room.egress.Dominant, bestLoudness = source.MemberID, loudness
		}
	}
}
