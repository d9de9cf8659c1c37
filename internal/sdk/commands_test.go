package sdk

import (
	"errors"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

var removeCommand = protocol.Command{Action: protocol.ActionRemove, Identity: "ada"}

func countSentCommands(f *fixture) int {
	return len(getSent(f, func(message *protocol.ClientMessage) *protocol.Command { return message.Command }))
}

func TestCommandIsRepeatedOnlyAfterAConfirmedJoined(t *testing.T) {
	f := newJoinedFixture(t)
	var results []protocol.Enforcement
	f.client.SendCommand(removeCommand, func(enforcement protocol.Enforcement, _ error) { results = append(results, enforcement) })
	expectEqual(t, "commands on the first connection", 1, countSentCommands(f))
	f.reconnect()
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, RosterVersion: 2, IsProvisional: true}})
	expectEqual(t, "commands while provisional", 0, countSentCommands(f))
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, RosterVersion: 2, IsConfirmation: true}})
	expectEqual(t, "commands after the confirmation", 1, countSentCommands(f))
	for range 2 {
		f.receive(protocol.ServerMessage{CommandResult: &protocol.CommandResult{
			Sequence: 1, Enforcement: protocol.Enforcement{Pending: []string{"ada"}},
		}})
	}
	expectEqual(t, "result count", 1, len(results))
	expectEqual(t, "pending identity", "ada", results[0].Pending[0])
}

func TestEveryCommandEndsWithoutAServer(t *testing.T) {
	f := newJoinedFixture(t)
	counts := map[protocol.ErrorCode]int{}
	for range protocol.MaxPendingCommands + 1 {
		f.client.SendCommand(removeCommand, func(_ protocol.Enforcement, err error) {
			refusal, _ := errors.AsType[*protocol.Error](err)
			counts[refusal.Code]++
		})
	}
	expectEqual(t, "immediate refusals", 1, counts[protocol.ErrorRateLimited])
	f.loop.RunFor(protocol.CommandTimeout)
	expectEqual(t, "timeouts", protocol.MaxPendingCommands, counts[protocol.ErrorUnavailable])

	var endErr error
	f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd}, func(_ protocol.Enforcement, err error) { endErr = err })
	f.client.Close()
	expectEqual(t, "error of an end after Close", ErrClosed, endErr)
}
