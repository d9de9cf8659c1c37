package forwarder

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A restart makes every receiver of the room rejoin unless all of its tiles get a picture.
func TestFirstTermOfASectionIsNoRestart(t *testing.T) {
	convertMillis := func(millis int) eventloop.Time {
		return eventloop.Time(time.Hour + time.Duration(millis)*time.Millisecond)
	}
	var section otherSection
	// The control loop's proof, which bounds the end, is older than the section's first packet.
	for _, endMillis := range []int{-50, -50, 0, 50, 100} {
		section.extendTerm(beacon.Term{Start: convertMillis(0), End: convertMillis(endMillis)})
	}
	if section.restartTime != 0 {
		t.Errorf("expected no restartTime in the first term, actual %v", section.restartTime)
	}
	section.extendTerm(beacon.Term{Start: convertMillis(300), End: convertMillis(250)})
	if expected := convertMillis(300); section.restartTime != expected {
		t.Errorf("expected restartTime %v in the second term, actual %v", expected, section.restartTime)
	}
}
