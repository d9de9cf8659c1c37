package ingest

import "github.com/curvato/steadycall/internal/media/profile"

// screenAudioMediaIndex is the UplinkStream.MediaIndex of a screen's sound.
// Its payload type identifies it, so no replica has its binding. See journal/screen-audio.md.
const screenAudioMediaIndex = fallbackMediaIndex + 1

func isAudioIndex(mediaIndex int) bool {
	return mediaIndex == profile.MicrophoneIndex || mediaIndex == screenAudioMediaIndex
}

// getAudioSource returns the source with mediaIndex, for which isAudioIndex holds.
func (u *Uplink) getAudioSource(mediaIndex int) *Microphone {
	if mediaIndex == profile.MicrophoneIndex {
		return &u.Microphone
	}
	if u.ScreenAudio == nil {
		u.ScreenAudio = &Microphone{uplink: u, sink: u.Microphone.sink, IsScreen: true, IsPublished: u.tracks[1].isPublished}
	}
	return u.ScreenAudio
}
