package ingest

import (
	"testing"

	"github.com/curvato/steadycall/internal/media/connection"
)

func TestTopLayerIsMissingOnlyForABrowsersSmallCapture(t *testing.T) {
	for _, test := range []struct {
		height              int
		isBrowser, expected bool
	}{{270, true, true}, {360, true, true}, {480, true, false}, {540, true, true}, {480, false, true}, {540, false, true}} {
		u := Uplink{client: &connection.State{}}
		u.client.Config.Capabilities.HasPlayoutDelay, u.tracks[0] = test.isBrowser, &Track{}
		u.tracks[0].Layers[1] = layer{stream: &VideoStream{}, Height: test.height}
		if actual := u.mayHaveCameraLayer(2); actual != test.expected {
			t.Errorf("%+v: expected %t, actual %t", test, test.expected, actual)
		}
	}
}
