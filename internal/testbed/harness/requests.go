package harness

import (
	"net/http"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// requestTimeout exceeds the time after which a gateway answers 503.
	requestTimeout = 7 * time.Second
	// callInterval is between a reply and the next call, of a request and of a room's reads.
	callInterval = 250 * time.Millisecond
)

// ServerAPI sends call to the gateway whose index is gatewayIndex modulo their number. It runs done on
// RequestConfig.Loop, at most once. The gateway must not start the call after deadline.
type ServerAPI func(
	gatewayIndex int, room string, call checker.APICall, deadline eventloop.Time, done func(checker.APIReply),
)

// RequestConfig configures a RequestSender.
type RequestConfig struct {
	Loop *eventloop.Loop
	// Start is time 0 of the plan.
	Start eventloop.Time
	Plan  *scenario.Plan
	Rooms []*scenario.Room
	API   ServerAPI
	// ReadClock is as in FaultConfig.
	ReadClock func() eventloop.Time
}

// RequestSender sends the rooms' requests to the server API as an application does: it repeats each, at
// another gateway, until it is confirmed. It also polls the roster of each room that has a request.
type RequestSender struct {
	config RequestConfig
	calls  []checker.APICall
}

// StartRequests schedules the requests of config.Rooms.
func StartRequests(config RequestConfig) *RequestSender {
	sender := &RequestSender{config: config}
	for _, room := range config.Rooms {
		for index, request := range room.Signalling.Requests {
			if index == 0 {
				sender.scheduleCall(room, checker.APICall{Operation: scenario.OperationRead}, room.JoinPeriod.Start, room.Index)
			}
			call := checker.APICall{Operation: request.Operation}
			if request.Operation != scenario.OperationEnd {
				if request.MemberIndex >= len(room.Members) {
					// The run ends before that member joins.
					continue
				}
				call.Identity = room.Members[request.MemberIndex].Identity
			}
			sender.scheduleCall(room, call, request.At, room.Index+index+request.MemberIndex)
		}
	}
	return sender
}

// GetCalls returns the calls so far, in the order of their starts.
func (s *RequestSender) GetCalls() []checker.APICall { return s.calls }

func (s *RequestSender) getElapsed() time.Duration { return s.config.ReadClock().Sub(s.config.Start) }

func (s *RequestSender) scheduleCall(room *scenario.Room, call checker.APICall, at time.Duration, gatewayIndex int) {
	if at < s.config.Plan.Duration {
		s.config.Loop.NewTimer(func() { s.sendCall(room, call, gatewayIndex) }).SetAt(s.config.Start.Add(at))
	}
}

func (s *RequestSender) sendCall(room *scenario.Room, call checker.APICall, gatewayIndex int) {
	call.RoomIndex, call.Span = room.Index, checker.Span{Start: s.getElapsed(), End: scenario.Forever}
	index := len(s.calls)
	s.calls = append(s.calls, call)
	repeatCall := func() {
		next := call
		next.IsRepetition = true
		s.scheduleCall(room, next, s.getElapsed()+callInterval, gatewayIndex+1)
	}
	timeout := s.config.Loop.RunAfter(requestTimeout, repeatCall)
	s.config.API(gatewayIndex, room.Name, call, s.config.Loop.Now().Add(requestTimeout), func(reply checker.APIReply) {
		if reply.Status != 0 {
			s.calls[index].End, s.calls[index].APIReply = s.getElapsed(), reply
		}
		isFinal := reply.Status == http.StatusOK || reply.Status == http.StatusNotFound
		if timeout.IsSet() && (!isFinal || call.Operation == scenario.OperationRead) {
			repeatCall()
		}
		timeout.Stop()
	})
}
