// Package level tells a voice from steady noise by its audio levels.
package level

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Silent is the level of silence.
	Silent = 127
	// levelWindow outlasts the pauses within a sentence. A Range covers one to two of them.
	levelWindow = 1500 * time.Millisecond
	// The level of a voice varies by at least minVoiceRange dB, and that of a fan or a road by less.
	minVoiceRange = 12
)

// Range holds the extremes of a microphone's audio level, in the present window and the previous one.
type Range struct {
	windowStart     eventloop.Time
	lowest, highest [2]uint8
}

// AddSample takes the level of one packet, in -dBov.
func (r *Range) AddSample(now eventloop.Time, level uint8) {
	if elapsed := now.Sub(r.windowStart); elapsed > levelWindow {
		if elapsed > 2*levelWindow {
			// A microphone that sent nothing was silent.
			r.lowest[0], r.highest[0] = Silent, Silent
		}
		*r = Range{now, [2]uint8{level, r.lowest[0]}, [2]uint8{level, r.highest[0]}}
	}
	r.lowest[0], r.highest[0] = min(r.lowest[0], level), max(r.highest[0], level)
}

// IsSteady reports whether the recent levels vary too little to be a voice.
func (r *Range) IsSteady() bool {
	return max(r.highest[0], r.highest[1])-min(r.lowest[0], r.lowest[1]) < minVoiceRange
}
