package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// levelWindow outlasts the pauses within a sentence. A levelRange covers one to two of them.
	levelWindow = 1500 * time.Millisecond
	// The level of a voice varies by at least minVoiceRange dB, and that of a fan or a road by less.
	minVoiceRange = 12
)

// levelRange holds the recent extremes of a microphone's loudness, in the present window and the previous one.
type levelRange struct {
	windowStart     eventloop.Time
	lowest, highest [2]uint8
}

func (r *levelRange) addSample(now eventloop.Time, loudness uint8) {
	if elapsed := now.Sub(r.windowStart); elapsed > levelWindow {
		if elapsed > 2*levelWindow {
			// A microphone that sent nothing was silent.
			r.lowest[0], r.highest[0] = 0, 0
		}
		*r = levelRange{now, [2]uint8{loudness, r.lowest[0]}, [2]uint8{loudness, r.highest[0]}}
	}
	r.lowest[0], r.highest[0] = min(r.lowest[0], loudness), max(r.highest[0], loudness)
}

// GetPeakLoudness returns the highest recent level, in dB above silence.
func (m *Microphone) GetPeakLoudness() int { return int(max(m.levels.highest[0], m.levels.highest[1])) }

// IsSteadyNoise reports whether the recent levels vary too little to be a voice.
func (m *Microphone) IsSteadyNoise() bool {
	return m.GetPeakLoudness()-int(min(m.levels.lowest[0], m.levels.lowest[1])) < minVoiceRange
}
