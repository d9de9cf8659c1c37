package gateway

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

func TestRequestThatKeepsTheSessionEndsTheReportOfLostMedia(t *testing.T) {
	c := &Connection{gateway: &Gateway{loop: eventloop.New(eventloop.Time(time.Hour))}, binding: binding{isAttached: true}}
	for _, keepsSession := range []bool{false, true} {
		c.recordRejoin(&protocol.Rejoin{KeepsSession: keepsSession})
		if actual := c.hasLostMedia(); actual == keepsSession {
			t.Errorf("hasLostMedia after keepsSession=%t: expected %t, actual %t", keepsSession, !keepsSession, actual)
		}
	}
}
