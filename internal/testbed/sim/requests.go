package sim

import (
	"net/http"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func (s *simulation) startRequests() *harness.RequestSender {
	return harness.StartRequests(harness.RequestConfig{
		Loop: s.scheduler, Start: startTime, Plan: s.plan, Rooms: s.plan.Rooms, API: s.callGateway, ReadClock: s.scheduler.Now,
	})
}

// callGateway implements harness.ServerAPI. The caller has no delay, so a reply is judged from the instant of its
// sending.
func (s *simulation) callGateway(
	gatewayIndex int, room string, call checker.APICall, deadline eventloop.Time, done func(checker.APIReply),
) {
	process := s.gateways[gatewayIndex%len(s.gateways)]
	instance := process.instance
	if instance == nil || !canExchange(nil, process) {
		done(checker.APIReply{Status: http.StatusServiceUnavailable})
		return
	}
	checkCaller := func() *protocol.Error {
		if s.scheduler.Now() >= deadline {
			return protocol.NewUnavailableError("the caller has closed its connection")
		}
		return nil
	}
	instance.handleInput(func() { startOperation(instance.gateway, room, call, checkCaller, done) })
}

func startOperation(
	core *gateway.Gateway, room string, call checker.APICall, checkCaller gateway.Precondition, done func(checker.APIReply),
) {
	reply := func(enforcement wire.Enforcement, err *protocol.Error) {
		if err == nil && !enforcement.IsEnforced {
			done(checker.APIReply{Status: http.StatusAccepted})
		} else {
			done(checker.APIReply{Status: getStatusCode(err)})
		}
	}
	switch call.Operation {
	case scenario.OperationMute:
		sources := protocol.Publishing{Microphone: true, Camera: true, Screen: true}
		core.MuteMember(room, call.Identity, sources, reply, checkCaller)
	case scenario.OperationBlock:
		command := protocol.Command{Action: protocol.ActionBlock, Identity: call.Identity, Sources: protocol.GetAllSources()}
		core.RunCommand(room, command, reply, checkCaller)
	case scenario.OperationPromote, scenario.OperationDemote:
		command := protocol.Command{Action: protocol.CommandAction(call.Operation), Identity: call.Identity, Rights: protocol.Rights{CanPublish: true}}
		core.RunCommand(room, command, reply, checkCaller)
	case scenario.OperationRemove:
		core.RemoveMember(room, call.Identity, reply, checkCaller)
	case scenario.OperationEnd:
		core.EndRoom(room, reply, checkCaller)
	case scenario.OperationRead:
		core.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
			read := checker.FinalRoster{Version: committed.Version, Members: committed.Members, Changes: committed.Changes}
			done(checker.APIReply{Status: getStatusCode(err), Roster: read})
		})
	}
}

func getStatusCode(err *protocol.Error) int {
	switch {
	case err == nil:
		return http.StatusOK
	case err.Code == protocol.ErrorNotFound:
		return http.StatusNotFound
	default:
		return http.StatusServiceUnavailable
	}
}
