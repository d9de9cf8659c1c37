package sdp

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/curvato/steadycall/internal/media/profile"
)

// Answer is a client's reply to an offer.
type Answer struct {
	Transport
	Capabilities profile.Capabilities
}

// BuildAnswer returns a client's answer to an offer with the given layout.
func BuildAnswer(answer Answer, layout profile.Layout) string {
	var output strings.Builder
	sectionCount := layout.CountSections()
	writeSession(&output, 1, 1, answer.Transport, sectionCount)
	answerTemplate := newTemplate(false, answer.Capabilities)
	for index := range sectionCount {
		answerTemplate.writeSection(&output, layout, index)
	}
	return output.String()
}

// ParseAnswer reads a client's answer. The first audio slot and the first
// video slot determine the capabilities. The answer may omit later m-lines.
func ParseAnswer(text string) (Answer, error) {
	var audio, video acceptedFormats
	var isPassive bool
	scanned, err := scanDescription(text, func(sectionIndex int, name, value string) error {
		switch {
		case name == "setup":
			isPassive = strings.EqualFold(value, "passive")
			if !isPassive && !strings.EqualFold(value, "active") {
				return errors.New("the client must take the active or the passive DTLS role")
			}
		case sectionIndex == profile.FirstAudioSlotIndex:
			audio.addAttribute(name, value)
		case sectionIndex == profile.FirstVideoSlotIndex:
			video.addAttribute(name, value)
		}
		return nil
	})
	switch {
	case err != nil:
		return Answer{}, fmt.Errorf("invalid SDP answer: %w", err)
	case !audio.hasCodec[profile.PayloadTypeOpus]:
		return Answer{}, errors.New("invalid SDP answer: the audio slots do not accept Opus")
	case scanned.sectionCount > profile.FirstVideoSlotIndex &&
		(!video.hasCodec[profile.PayloadTypeVP8] || !video.hasCodec[profile.PayloadTypeVP8RTX] ||
			!video.hasExtension[profile.ExtensionTransportSequence]):
		return Answer{}, errors.New(
			"invalid SDP answer: the video slots do not accept VP8 with RTX and transport-wide feedback",
		)
	}
	return Answer{scanned.Transport, profile.Capabilities{
		HasAudioRED:     audio.hasCodec[profile.PayloadTypeAudioRED],
		HasAudioNACK:    audio.hasNACK[profile.PayloadTypeOpus],
		HasULPFEC:       video.hasCodec[profile.PayloadTypeVideoRED] && video.hasCodec[profile.PayloadTypeULPFEC],
		HasPlayoutDelay: video.hasExtension[profile.ExtensionPlayoutDelay],
		HasEstimate:     audio.hasExtension[profile.ExtensionEstimate],
		HasVP9:          video.hasCodec[profile.PayloadTypeVP9],
		HasH264:         video.hasCodec[profile.PayloadTypeH264],
		IsDTLSPassive:   isPassive,
	}}, nil
}

// ParsePartialAnswer reads an answer to only the first m-line, with the passive DTLS role.
func ParsePartialAnswer(text string) (transport Transport, isPartial bool) {
	if strings.Count(text, "\nm=") != 1 || !strings.Contains(text, "\na=setup:passive") {
		return Transport{}, false
	}
	scanned, scanErr := scanLines(text, func(int, string, string) error { return nil })
	fingerprint, fingerprintErr := normalizeFingerprint(scanned.Fingerprint)
	scanned.Fingerprint = fingerprint
	return scanned.Transport, scanErr == nil && fingerprintErr == nil
}

// acceptedFormats records what one m-line lists, by payload type or extension ID.
type acceptedFormats struct {
	hasCodec, hasNACK, hasExtension [256]bool
}

func (f *acceptedFormats) addAttribute(name, value string) {
	digits, parameters, _ := strings.Cut(value, " ")
	digits, _, _ = strings.Cut(digits, "/") // An extmap ID may carry a direction.
	id, err := strconv.ParseUint(digits, 10, 8)
	switch {
	case err != nil:
	case name == "rtpmap":
		f.hasCodec[id] = true
	case name == "extmap":
		f.hasExtension[id] = true
	case name == "rtcp-fb" && strings.EqualFold(parameters, "nack"):
		f.hasNACK[id] = true
	}
}
