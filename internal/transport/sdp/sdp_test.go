package sdp

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	pionsdp "github.com/pion/sdp/v3"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

var testTransport = Transport{"user", "0123456789abcdef012345", secure.FormatFingerprint([32]byte{0xAB, 0xCD})}

func newOfferConfig() OfferConfig {
	return OfferConfig{
		Transport: testTransport, SessionID: 7, Generation: 2, Epoch: 4, VideoSlots: protocol.DefaultVideoSlots,
		Nodes: []Node{
			{4, []ice.Candidate{
				{Address: netip.MustParseAddrPort("192.0.2.1:7000"), Protocol: ice.ProtocolUDP},
				{Address: netip.MustParseAddrPort("[2001:db8::1]:7000"), Protocol: ice.ProtocolUDP},
			}},
			{5, []ice.Candidate{{Address: netip.MustParseAddrPort("192.0.2.2:443"), Protocol: ice.ProtocolTCP}}},
		},
	}
}

func TestParseOfferInvertsBuildOffer(t *testing.T) {
	config := newOfferConfig()
	offer, err := ParseOffer(BuildOffer(config))
	if err != nil {
		t.Fatal(err)
	}
	if offer.Transport != config.Transport || offer.Epoch != config.Epoch || offer.VideoSlots != config.VideoSlots {
		t.Errorf("expected %+v, actual %+v", config, offer)
	}
	expected := slices.Concat(config.Nodes[0].Candidates, config.Nodes[1].Candidates)
	if !slices.EqualFunc(expected, offer.Candidates, func(a ice.Candidate, b OfferedCandidate) bool { return a == b.Candidate }) {
		t.Fatalf("candidates: expected %v, actual %v", expected, offer.Candidates)
	}
	if first, second, standby := offer.Candidates[0].Priority, offer.Candidates[1].Priority, offer.Candidates[2].Priority; standby <= first || first <= second {
		t.Errorf("priorities: expected standby %d > first %d > second %d", standby, first, second)
	}
}

func TestBuildOfferMatchesProfile(t *testing.T) {
	var description pionsdp.SessionDescription
	if err := description.UnmarshalString(BuildOffer(newOfferConfig())); err != nil {
		t.Fatal(err)
	}
	for index, section := range description.MediaDescriptions {
		isDownlink := index >= profile.FirstAudioSlotIndex
		mid, _ := section.Attribute("mid")
		_, isSendOnly := section.Attribute("sendonly")
		_, hasSSRC := section.Attribute("ssrc")
		hasMIDExtension := slices.ContainsFunc(section.Attributes, func(a pionsdp.Attribute) bool { return strings.HasSuffix(a.Value, uriMID) })
		if mid != profile.FormatMID(index) || isSendOnly != isDownlink || hasSSRC != isDownlink || hasMIDExtension == isDownlink {
			t.Errorf("m-line %d: mid=%q sendonly=%t ssrc=%t MID extension=%t", index, mid, isSendOnly, hasSSRC, hasMIDExtension)
		}
	}
}

func TestStandbyOfferDiffersOnlyInSSRCsAndVersion(t *testing.T) {
	config := newOfferConfig()
	ownerLines := strings.Split(BuildOffer(config), "\n")
	config.Epoch++
	for i, line := range strings.Split(BuildOffer(config), "\n") {
		if expected := strings.HasPrefix(line, "a=ssrc") || strings.HasPrefix(line, "o="); (line != ownerLines[i]) != expected {
			t.Errorf("owner %q, standby %q: expected difference %t", ownerLines[i], line, expected)
		}
	}
}

func TestParseAnswerReportsCapabilities(t *testing.T) {
	for _, capabilities := range []profile.Capabilities{
		{}, {HasAudioRED: true}, {HasAudioNACK: true}, {HasULPFEC: true}, {HasPlayoutDelay: true}, {HasEstimate: true}, {HasCapture: true}, {HasVP9: true}, {HasH264: true},
		{IsDTLSPassive: true},
	} {
		expected := Answer{testTransport, capabilities}
		text := BuildAnswer(expected, 2)
		variant := "\ufeff" + strings.NewReplacer("\r\n", "\n", "sha-256 AB:CD", "SHA-256 ab:cd").Replace(text)
		for _, input := range []string{text, variant} {
			if actual, err := ParseAnswer(input); err != nil || actual != expected {
				t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
			}
		}
	}
}

func TestParseAnswerNamesTheCause(t *testing.T) {
	valid := BuildAnswer(Answer{Transport: testTransport}, 2)
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"m=", "x=", "m-line count 0"},
		{"ice-ufrag:user", "ice-ufrag:u", "ice-ufrag length 1"},
		{"ice-ufrag:user", "ice-ufrag:us:er", "ice-ufrag contains"},
		{"a=ice-pwd", "a=other", "ice-pwd length 0"},
		{"sha-256", "sha-1", "fingerprint"},
		{"setup:active", "setup:actpass", "active or the passive DTLS role"},
		{"rtpmap:111", "rtpmap:0", "Opus"},
		{"rtpmap:97", "rtpmap:0", "VP8 with RTX"},
	} {
		_, err := ParseAnswer(strings.ReplaceAll(valid, testCase.original, testCase.replacement))
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("with %q: expected an error with %q, actual %v", testCase.replacement, testCase.expected, err)
		}
	}
}

func FuzzParseAnswer(f *testing.F) {
	f.Add(BuildAnswer(Answer{Transport: testTransport}, 1))
	f.Fuzz(func(t *testing.T, text string) {
		answer, err := ParseAnswer(text)
		if err != nil {
			return
		}
		if again, err := ParseAnswer(BuildAnswer(answer, 1)); err != nil || again.Transport != answer.Transport {
			t.Errorf("round trip: expected %+v, actual %+v, error %v", answer, again, err)
		}
	})
}

func FuzzParseOffer(f *testing.F) {
	config := newOfferConfig()
	config.VideoSlots = 1
	f.Add(BuildOffer(config))
	f.Fuzz(func(t *testing.T, text string) {
		if offer, err := ParseOffer(text); err == nil && (offer.VideoSlots < 0 || offer.VideoSlots > protocol.MaxVideoSlots) {
			t.Errorf("accepted VideoSlots %d", offer.VideoSlots)
		}
	})
}

func BenchmarkOfferAndAnswer(b *testing.B) {
	config := newOfferConfig()
	answer := BuildAnswer(Answer{Transport: testTransport}, config.VideoSlots)
	for b.Loop() {
		BuildOffer(config)
		if _, err := ParseAnswer(answer); err != nil {
			b.Fatal(err)
		}
	}
}
