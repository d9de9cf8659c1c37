package sdp

import (
	"errors"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func buildRestartConfig(username string, epochs ...profile.Epoch) OfferConfig {
	config := OfferConfig{Epoch: 1, Transport: Transport{
		Username: username, Password: strings.Repeat(username, 6), Fingerprint: secure.FormatFingerprint([32]byte{}),
	}}
	for _, epoch := range epochs {
		address := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(epoch))
		config.Nodes = append(config.Nodes, Node{epoch, []ice.Candidate{{Address: address, Protocol: ice.ProtocolUDP}}})
	}
	return config
}

func TestFragmentYieldsTheWholeOffer(t *testing.T) {
	restart := buildRestartConfig("next", 1, 2)
	expected, expectedErr := ParseOffer(BuildOffer(restart))
	actual, actualErr := ParseOffer(BuildOffer(buildRestartConfig("first", 1)))
	err := errors.Join(expectedErr, actualErr, actual.ApplyFragment(BuildFragment(restart.Transport, restart.Nodes)))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v with error %v", expected, actual, err)
	}
}

func FuzzParseCredentials(f *testing.F) {
	f.Add(BuildFragment(buildRestartConfig("user").Transport, nil))
	f.Add("a=ice-ufrag:a:bc\n")
	f.Fuzz(func(t *testing.T, text string) {
		first, err := ParseCredentials(text)
		if err != nil {
			return
		}
		if second, err := ParseCredentials(BuildFragment(first, nil)); err != nil || second != first {
			t.Errorf("round trip of %+v yields %+v with error %v", first, second, err)
		}
	})
}
