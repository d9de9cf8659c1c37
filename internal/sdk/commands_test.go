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
	f.client.SendCommand(removeCommand, func(result protocol.CommandResult, _ error) { results = append(results, result.Enforcement) })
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
		f.client.SendCommand(removeCommand, func(_ protocol.CommandResult, err error) {
			refusal, _ := errors.AsType[*protocol.Error](err)
			counts[refusal.Code]++
		})
	}
	expectEqual(t, "immediate refusals", 1, counts[protocol.ErrorRateLimited])
	f.loop.RunFor(protocol.CommandTimeout)
	expectEqual(t, "timeouts", protocol.MaxPendingCommands, counts[protocol.ErrorUnavailable])

	var endErr error
	f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd}, func(_ protocol.CommandResult, err error) { endErr = err })
	f.client.Close()
	expectEqual(t, "error of an end after Close", ErrClosed, endErr)
}

func TestCommandsThatUndoEachOtherAreSentInTurn(t *testing.T) {
	f := newJoinedFixture(t)
	for _, action := range []protocol.CommandAction{protocol.ActionLock, protocol.ActionUnlock, protocol.ActionInvite} {
		f.client.SendCommand(protocol.Command{Action: action}, func(protocol.CommandResult, error) {})
	}
	expectEqual(t, "commands before the first result", 2, countSentCommands(f))
	f.receive(protocol.ServerMessage{CommandResult: &protocol.CommandResult{Sequence: 1}})
	expectEqual(t, "commands after it", 3, countSentCommands(f))
}

func TestBlockedSourceCannotBeTurnedOn(t *testing.T) {
	f := newJoinedFixture(t)
	_, version := f.client.GetRoster()
	f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{{
		Version: version + 1, Kind: protocol.ChangeUpdate,
		Member: protocol.Member{ID: ownID, BlockedSources: protocol.Publishing{Microphone: true}},
	}}}})
	f.client.SetPublishing(protocol.Publishing{Microphone: true, Camera: true})
	expectEqual(t, "sources", protocol.Publishing{Camera: true}, f.client.publishing)
}

func TestLossOfTheDataRightDiscardsPendingMessages(t *testing.T) {
	f := newJoinedFixture(t)
	expectEqual(t, "error of SendData", nil, f.client.SendData("", "late", nil))
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, RosterVersion: 2, Rights: protocol.Rights{CanSubscribe: true}}})
	f.client.Leave()
	expectEqual(t, "leaves", 1, len(getSent(f, func(message *protocol.ClientMessage) *protocol.Leave { return message.Leave })))
}

func TestCommandWithAnUnknownOutcomeIsRepeated(t *testing.T) {
	f := newJoinedFixture(t)
	resultCount := 0
	f.client.SendCommand(removeCommand, func(protocol.CommandResult, error) { resultCount++ })
	for _, code := range []protocol.ErrorCode{protocol.ErrorUnavailable, protocol.ErrorRateLimited, protocol.ErrorForbidden} {
		expectEqual(t, "results before "+string(code), 0, resultCount)
		f.receive(protocol.ServerMessage{CommandResult: &protocol.CommandResult{Sequence: 1, Error: &protocol.Error{Code: code}}})
		f.loop.RunFor(protocol.CommandRetryDelay)
	}
	expectEqual(t, "transmissions", 3, countSentCommands(f))
	expectEqual(t, "results", 1, resultCount)
}

func TestRateLimitIsNoResultOfACommandThatAnEarlierConnectionHasCarried(t *testing.T) {
	f := newJoinedFixture(t)
	resultCount := 0
	f.client.SendCommand(removeCommand, func(protocol.CommandResult, error) { resultCount++ })
	f.reconnect()
	f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, RosterVersion: 2}})
	f.receive(protocol.ServerMessage{CommandResult: &protocol.CommandResult{Sequence: 1, Error: &protocol.Error{Code: protocol.ErrorRateLimited}}})
	f.loop.RunFor(protocol.CommandRetryDelay)
	expectEqual(t, "results", 0, resultCount)
	expectEqual(t, "transmissions on the second connection", 2, countSentCommands(f))
}

func TestOnlyItsOwnLeaveConfirmsARevokingEnd(t *testing.T) {
	for sequence, expected := range []error{ErrClosed, nil} {
		f := newJoinedFixture(t)
		endErr := errors.New("no result")
		f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd, RevokesTokens: true}, func(_ protocol.CommandResult, err error) { endErr = err })
		_, version := f.client.GetRoster()
		f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{{
			Version: version + 1, Kind: protocol.ChangeLeave, Member: protocol.Member{ID: ownID}, Reason: protocol.LeaveRoomEnded, CommandSequence: uint32(sequence),
		}}}})
		expectEqual(t, "error of the end", expected, endErr)
	}
}

func TestEndWaitsForTheEchoesOfEarlierMessages(t *testing.T) {
	for _, isEchoed := range []bool{true, false} {
		f := newJoinedFixture(t)
		f.sendTexts("a", "b")
		f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd}, func(protocol.CommandResult, error) {})
		f.sendTexts("later")
		f.receive(newEcho(1))
		expectEqual(t, "commands before the last echo", 0, countSentCommands(f))
		if isEchoed {
			f.receive(newEcho(2))
		} else {
			for range 3 {
				f.loop.RunFor(protocol.MaxEndDelay / 3)
				f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true}})
			}
		}
		expectEqual(t, "commands", 1, countSentCommands(f))
	}
}

func TestLeaveWaitsForTheResultOfAnEnd(t *testing.T) {
	f := newJoinedFixture(t)
	hasSentLeave := func() bool {
		return len(getSent(f, func(message *protocol.ClientMessage) *protocol.Leave { return message.Leave })) > 0
	}
	f.sendTexts("a")
	f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd}, func(protocol.CommandResult, error) {})
	f.client.Leave()
	f.receive(newEcho(1))
	expectEqual(t, "commands", 1, countSentCommands(f))
	expectEqual(t, "a leave before the result", false, hasSentLeave())
	f.receive(protocol.ServerMessage{CommandResult: &protocol.CommandResult{Sequence: 1, Error: &protocol.Error{Code: protocol.ErrorForbidden}}})
	expectEqual(t, "a leave after the refusal", true, hasSentLeave())
}

func listSentLeaves(f *fixture) []protocol.Leave {
	return getSent(f, func(message *protocol.ClientMessage) *protocol.Leave { return message.Leave })
}

func TestEndSucceedsWhileALeaveWaits(t *testing.T) {
	for _, isError := range []bool{false, true} {
		f := newJoinedFixture(t)
		endErr := errors.New("no result")
		f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd, RevokesTokens: true}, func(_ protocol.CommandResult, err error) { endErr = err })
		f.client.Leave()
		_, version := f.client.GetRoster()
		message := protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{{
			Version: version + 1, Kind: protocol.ChangeLeave, Member: protocol.Member{ID: ownID}, Reason: protocol.LeaveRoomEnded, CommandSequence: 1,
		}}}}
		if isError {
			message = protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorLeft, LeaveReason: protocol.LeaveRoomEnded, CommandSequence: 1}}
		}
		f.receive(message)
		expectEqual(t, "error of the end", nil, endErr)
	}
}

func TestLeaveWaitsForTheResultOfEveryCommand(t *testing.T) {
	f := newJoinedFixture(t)
	f.client.SendCommand(removeCommand, func(protocol.CommandResult, error) {})
	f.client.Leave()
	expectEqual(t, "leaves before the result", 0, len(listSentLeaves(f)))
	f.receive(protocol.ServerMessage{CommandResult: &protocol.CommandResult{Sequence: 1}})
	expectEqual(t, "leaves after it", 1, len(listSentLeaves(f)))
}

func TestAbandonCarriesAnEndThatWaitsForAnEcho(t *testing.T) {
	f := newJoinedFixture(t)
	f.sendTexts("a")
	f.client.SendCommand(protocol.Command{Action: protocol.ActionEnd}, func(protocol.CommandResult, error) {})
	f.client.Abandon()
	leave := listSentLeaves(f)[0]
	expectEqual(t, "resume token", f.client.GetResumeToken(), leave.ResumeToken)
	expectEqual(t, "command count", 1, len(leave.Commands))
	expectEqual(t, "command", protocol.Command{Sequence: 1, Action: protocol.ActionEnd}, leave.Commands[0])
}
