package main

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/curvato/steadycall/internal/media/profile"
)

// rids are LiveKit's names of the simulcast layers, lowest first.
const rids = "qhf"

// section is one m-line of the client's offer. Its MID is its index.
type section struct {
	kind string
	// trackID is set on a section that sends.
	trackID    string
	layerCount int
}

// buildOffer uses the payload types and extension IDs of package profile, which LiveKit adopts.
func (t *transport) buildOffer(sections []section, version uint32) string {
	var text strings.Builder
	addLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\r\n", arguments...) }
	mids := make([]string, len(sections))
	for index := range mids {
		mids[index] = profile.FormatMID(index)
	}
	addLine("v=0\r\no=- 1 %d IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=group:BUNDLE %s", version, strings.Join(mids, " "))
	for index, section := range sections {
		if section.kind == "audio" {
			addLine("m=audio 9 UDP/TLS/RTP/SAVPF %d %d", profile.PayloadTypeAudioRED, profile.PayloadTypeOpus)
			addLine("c=IN IP4 0.0.0.0\r\na=extmap:%d %s", profile.ExtensionAudioLevel, sdp.AudioLevelURI)
			addLine("a=rtpmap:%d red/48000/2\r\na=fmtp:%[1]d %d/%[2]d", profile.PayloadTypeAudioRED, profile.PayloadTypeOpus)
			addLine("a=rtpmap:%d opus/48000/2\r\na=fmtp:%[1]d minptime=10;useinbandfec=1\r\na=rtcp-fb:%[1]d nack", profile.PayloadTypeOpus)
		} else {
			addLine("m=video 9 UDP/TLS/RTP/SAVPF %d %d", profile.PayloadTypeVP8, profile.PayloadTypeVP8RTX)
			addLine("c=IN IP4 0.0.0.0\r\na=extmap:%d %s", profile.ExtensionTransportSequence, sdp.TransportCCURI)
			addLine("a=extmap:%d %s", profile.ExtensionRID, sdp.SDESRTPStreamIDURI)
			addLine("a=extmap:%d %s", profile.ExtensionRepairedRID, sdp.SDESRepairRTPStreamIDURI)
			addLine("a=rtpmap:%d VP8/90000\r\na=rtcp-fb:%[1]d transport-cc\r\na=rtcp-fb:%[1]d nack\r\na=rtcp-fb:%[1]d nack pli", profile.PayloadTypeVP8)
			addLine("a=rtpmap:%d rtx/90000\r\na=fmtp:%[1]d apt=%d", profile.PayloadTypeVP8RTX, profile.PayloadTypeVP8)
		}
		addLine("a=extmap:%d %s\r\na=mid:%s\r\na=rtcp-mux\r\na=rtcp-rsize", profile.ExtensionMID, sdp.SDESMidURI, mids[index])
		addLine("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=fingerprint:%s\r\na=setup:active", t.localUsername, t.localPassword, t.environment.Crypto.GetFingerprint())
		if section.trackID == "" {
			addLine("a=recvonly")
			continue
		}
		addLine("a=sendonly\r\na=msid:stream %s", section.trackID)
		layers := strings.Split(rids[:section.layerCount], "")
		for _, rid := range layers {
			addLine("a=rid:%s send", rid)
		}
		if len(layers) > 0 {
			addLine("a=simulcast:send %s", strings.Join(layers, ";"))
		} else {
			addLine("a=ssrc:%d cname:client", t.microphoneSSRC)
		}
	}
	return text.String()
}

// applyAnswer reads the server's credentials, candidates and SSRCs.
func (t *transport) applyAnswer(text string) error {
	var isVideo bool
	for line := range strings.Lines(text) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields := strings.Fields(value)
		var err error
		switch {
		case strings.HasPrefix(key, "m="):
			isVideo = strings.HasPrefix(key, "m=video")
		case key == "a=ice-ufrag":
			t.remoteUsername = value
		case key == "a=ice-pwd":
			t.remotePassword = value
		case key == "a=fingerprint":
			t.remoteFingerprint = value
		case key == "a=candidate":
			t.addCandidate(value)
		case key == "a=ssrc-group" && len(fields) == 3 && isVideo:
			err = t.aliases.addVideo(parseSSRC(fields[1]), parseSSRC(fields[2]))
		case key == "a=ssrc" && len(fields) > 0 && !isVideo:
			t.aliases.addAudio(parseSSRC(fields[0]))
		}
		if err != nil {
			return err
		}
	}
	t.checkTimer.SetAfter(0)
	return nil
}

func parseSSRC(text string) uint32 {
	ssrc, _ := strconv.ParseUint(text, 10, 32)
	return uint32(ssrc)
}

// addCandidate keeps the first UDP candidate.
func (t *transport) addCandidate(candidate string) {
	if fields := strings.Fields(candidate); len(fields) > 5 && strings.EqualFold(fields[2], "udp") && !t.remoteAddress.IsValid() {
		ip, _ := netip.ParseAddr(fields[4])
		port, _ := strconv.ParseUint(fields[5], 10, 16)
		t.remoteAddress = netip.AddrPortFrom(ip, uint16(port))
	}
}
