package session_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
)

func TestRestartsWithoutANominationKeepFewGenerations(t *testing.T) {
	m := newConnectedMember(t)
	s := m.GetSession()
	for epoch := profile.Epoch(2); epoch <= 100; epoch++ {
		m.standbys = []session.Standby{{Epoch: epoch, IsLive: true}}
		if !s.RestartIfNeeded() {
			t.Fatalf("no restart for the standby of epoch %d", epoch)
		}
		m.loop.RunFor(100 * time.Millisecond)
		if m.answerOffer(m.offers[len(m.offers)-1]); epoch == 5 {
			s.HandlePathChange(mediaplane.PathChanged{State: mediaplane.PathChecked, Generation: 5})
		}
	}
	var actual []uint32
	for _, generation := range m.lastPut.ICE {
		actual = append(actual, generation.Generation)
	}
	if expected := []uint32{1, 5, 98, 99, 100}; !slices.Equal(actual, expected) {
		t.Errorf("generations on the worker: expected %v, actual %v", expected, actual)
	}
}
