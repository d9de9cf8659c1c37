package sdp

import (
	"errors"
	"reflect"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestFragmentYieldsTheWholeOffer(t *testing.T) {
	first := newOfferConfig()
	first.VideoSlots, first.HasBeacon = protocol.MaxVideoSlots, true
	restart := first
	first.Nodes, restart.Username = first.Nodes[:1], "next"
	expected, expectedErr := ParseOffer(BuildOffer(restart))
	actual, actualErr := ParseOffer(BuildOffer(first))
	err := errors.Join(expectedErr, actualErr, actual.ApplyFragment(BuildFragment(restart.Transport, restart.Nodes)))
	if err != nil || !reflect.DeepEqual(actual, expected) || !actual.HasBeacon || actual.VideoSlots != protocol.MaxVideoSlots {
		t.Errorf("expected %+v, actual %+v with error %v", expected, actual, err)
	}
}

func TestFragmentWithInvalidCredentialsIsRefused(t *testing.T) {
	for _, text := range []string{"", "a=ice-ufrag:user\r\n", "a=ice-ufrag:a:bc\r\na=ice-pwd:" + testTransport.Password} {
		if transport, err := ParseCredentials(text); err == nil {
			t.Errorf("ParseCredentials(%q): expected an error, actual %+v", text, transport)
		}
	}
}
