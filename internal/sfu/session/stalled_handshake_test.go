package session_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

func TestHandshakeOfASlowClientIsNotStalled(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{50 * time.Millisecond: true, 3 * time.Second: false} {
		m := newMember(1)
		m.Start(10, nil)
		m.answerOffer(m.offers[0])
		m.loop.RunFor(roundTrip * 3 / 2)
		m.GetSession().HandlePathChange(mediaplane.PathChanged{State: mediaplane.PathNominated, Generation: 1})
		m.loop.RunFor(5 * time.Second)
		if actual := m.GetSession().IsHandshakeStalled(); actual != expected {
			t.Errorf("round trip %s: IsHandshakeStalled is %t after 5 s, expected %t", roundTrip, actual, expected)
		}
	}
}
