package recording

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

func TestRecordingEndsAtTheArrivalOfItsStop(t *testing.T) {
	const stopTime = time.Hour
	r := &recorder{session: startFixture(t).session, inputs: make(chan input, 2)}
	r.inputs <- input{sdk.ActivityReported{}, client.ReadClock()}
	// Its distance from the wall clock stands for a wait in the queue.
	r.inputs <- input{client.Closed{Error: &protocol.Error{LeaveReason: protocol.LeaveRemoved}}, client.ReadClock().Add(stopTime)}
	if _, err := r.writeInputs(t.Context()); err != nil || (r.getEndTime()-stopTime).Abs() > time.Minute {
		t.Errorf("the error is %v and the end time %s, expected none and %s", err, r.getEndTime(), stopTime)
	}
}
