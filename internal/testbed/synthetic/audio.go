package synthetic

import (
	"time"

	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

const (
	// opusTableOfContents describes one 20 ms fullband hybrid frame.
	opusTableOfContents = 0x78
	// During silence, Opus DTX sends one small comfort-noise frame every dtxInterval.
	dtxInterval  = 400 * time.Millisecond
	dtxFrameSize = 8

	// Levels are in -dBov, drawn for each frame from [level, level+levelSpread).
	speechLevel = 20
	noiseLevel  = 70
	levelSpread = 20
)

// audioEncoder models an Opus encoder with DTX, following the member's speech schedule.
type audioEncoder struct {
	encoderConfig
	nextNoiseAt time.Duration
	buffer      [256]byte
	frame       uplink.AudioFrame
}

func (e *audioEncoder) captureFrame(at time.Duration) (nextAt time.Duration) {
	e.frame = uplink.AudioFrame{CaptureTime: e.start.Add(at), IsVoice: e.member.IsSpeaking(at)}
	e.buffer[0] = opusTableOfContents
	switch {
	case e.frame.IsVoice:
		meanSize := float64(testmedia.AudioBitrate.GetBytes(testmedia.AudioFrameDuration))
		e.frame.Level, e.frame.Data = speechLevel, e.buffer[:int(meanSize*e.drawSizeFactor()+0.5)]
		testmedia.AudioTag{Sender: e.member.Index, CaptureAt: at}.Write(e.frame.Data)
		e.recorder.HandleSpokenFrame(at)
		e.nextNoiseAt = at
	case at >= e.nextNoiseAt:
		e.frame.Level, e.frame.Data = noiseLevel, e.buffer[:dtxFrameSize]
		clear(e.frame.Data[1:])
		e.nextNoiseAt = at + dtxInterval
	default:
		return at + testmedia.AudioFrameDuration
	}
	e.frame.Level += uint8(e.random.IntN(levelSpread))
	e.output.SendAudio(&e.frame)
	return at + testmedia.AudioFrameDuration
}
