package ingest

import "testing"

func TestTopLayerIsPossibleOnlyAboveAMiddleLayerOfAtMost360p(t *testing.T) {
	for height, expected := range map[int]bool{270: true, 360: true, 480: false} {
		var u Uplink
		u.tracks[0] = &Track{}
		u.tracks[0].Layers[1] = layer{stream: &VideoStream{}, Height: height}
		if actual := u.mayHaveCameraLayer(2); actual != expected {
			t.Errorf("height %d: expected %t, actual %t", height, expected, actual)
		}
	}
}
