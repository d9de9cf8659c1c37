package load

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// startRequests sends the rooms' requests from the first loop. getCalls returns the calls so far.
func (g *generator) startRequests(ctx context.Context, start eventloop.Time) (getCalls func() []checker.APICall) {
	api, runner := newServerAPI(g.config.signallingURLs, g.config.keyring), g.loops[0].runner
	callAPI := func(gatewayIndex int, room string, call checker.APICall, deadline eventloop.Time, done func(checker.APIReply)) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, deadline.Sub(eventloop.ReadClock()))
			defer cancel()
			reply := api.sendCall(ctx, gatewayIndex, room, call)
			runner.Post(func() { done(reply) })
		}()
	}
	var sender *harness.RequestSender
	runner.Post(func() {
		sender = harness.StartRequests(harness.RequestConfig{
			Loop: runner.Loop, Start: start, Plan: g.config.plan, Rooms: g.config.rooms, API: callAPI, ReadClock: eventloop.ReadClock,
		})
	})
	return func() []checker.APICall {
		calls := make(chan []checker.APICall, 1)
		runner.Post(func() { calls <- slices.Clone(sender.GetCalls()) })
		return <-calls
	}
}

func (a *serverAPI) sendCall(ctx context.Context, gatewayIndex int, room string, call checker.APICall) checker.APIReply {
	client := admin.Client{URL: a.urls[gatewayIndex%len(a.urls)], Token: a.keyring.SignAdminToken("load", time.Now().Add(time.Minute))}
	var body struct {
		admin.Roster
		Pending []string `json:"pending"`
	}
	// Each operation reads as many of the values as it has parameters.
	lastArgument := "microphone,camera,screen"
	if call.Operation.ChangesRole() {
		lastArgument = "publish"
	}
	err := client.Call(ctx, &body, string(call.Operation), room, call.Identity, lastArgument)
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	_, isPending := errors.AsType[*admin.PendingError](err)
	switch {
	case isPending:
		return checker.APIReply{Status: http.StatusAccepted}
	case isRefusal && refusal.Code == protocol.ErrorNotFound && call.Operation != scenario.OperationRead:
		return checker.APIReply{Status: http.StatusNotFound}
	case isRefusal && refusal.Code == protocol.ErrorNotFound:
		return checker.APIReply{Status: http.StatusOK}
	case isRefusal:
		return checker.APIReply{Status: http.StatusServiceUnavailable}
	case err != nil:
		return checker.APIReply{}
	}
	read := checker.FinalRoster{Version: body.RosterVersion, Members: body.Members, Changes: body.Changes}
	return checker.APIReply{Status: http.StatusOK, Roster: read}
}
