package main

import (
	"encoding/binary"
	"fmt"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const (
	videoEpoch profile.Epoch = 1
	// maxVideoTracks is the number of video slots that the SSRCs of one epoch cover.
	maxVideoTracks = 56
)

// aliases translates between LiveKit's SSRCs and those that package downlink
// expects. All video shares one receiver, for its transport feedback. Audio has
// one receiver, and so one epoch, for each profile.AudioSlotCount tracks.
type aliases struct {
	toAlias, toRemote      map[uint32]uint32
	audioCount, videoCount int
}

func (a *aliases) addAlias(remote, alias uint32) {
	a.toAlias[remote], a.toRemote[alias] = alias, remote
}

func (a *aliases) addAudio(ssrc uint32) {
	if a.toAlias[ssrc] == 0 {
		epoch := videoEpoch + 1 + profile.Epoch(a.audioCount/profile.AudioSlotCount)
		a.addAlias(ssrc, epoch.GetAudioSSRC(a.audioCount%profile.AudioSlotCount))
		a.audioCount++
	}
}

func (a *aliases) addVideo(ssrc, rtxSSRC uint32) error {
	if a.toAlias[ssrc] != 0 {
		return nil
	}
	if a.videoCount == maxVideoTracks {
		return fmt.Errorf("a participant received more than %d video tracks", maxVideoTracks)
	}
	a.addAlias(ssrc, videoEpoch.GetVideoSSRC(a.videoCount))
	a.addAlias(rtxSSRC, videoEpoch.GetRTXSSRC(a.videoCount))
	a.videoCount++
	return nil
}

// replaceSSRC translates the SSRC at the start of field, and returns the result or 0.
func replaceSSRC(field []byte, translations map[uint32]uint32) uint32 {
	replacement := translations[binary.BigEndian.Uint32(field)]
	if replacement != 0 {
		binary.BigEndian.PutUint32(field, replacement)
	}
	return replacement
}

// replaceRTCPSSRCs translates the SSRCs of the media streams in a compound packet.
func replaceRTCPSSRCs(compound []byte, translations map[uint32]uint32) {
	const senderOffset, subjectOffset, reportBlockSize = 4, 8, 24
	for len(compound) > 0 {
		packet, rest, err := rtppacket.ParseRTCP(compound)
		if err != nil {
			return
		}
		switch packet.Kind {
		case rtppacket.KindSenderReport:
			replaceSSRC(compound[senderOffset:], translations)
		case rtppacket.KindReceiverReport:
			for index := range packet.GetReportBlockCount() {
				replaceSSRC(compound[subjectOffset+index*reportBlockSize:], translations)
			}
		case rtppacket.KindNACK, rtppacket.KindPLI, rtppacket.KindTransportFeedback:
			replaceSSRC(compound[subjectOffset:], translations)
		default:
		}
		compound = rest
	}
}
