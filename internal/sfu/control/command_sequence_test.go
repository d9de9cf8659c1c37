package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRemovedHostCannotEndTheRoomWithAUsedSequence(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= 5*time.Millisecond; delay += time.Millisecond / 2 {
		c := controltest.New(t, controltest.Options{})
		first, guests := startHostedRoom(c, 1)
		second, _ := startHostedRoom(c, 0)
		checkCommandCode(t, c, second, listCommands(guests[0])[0], "")
		first.SendCommand(listCommands(second)[2])
		c.Loop.RunFor(time.Millisecond + delay)
		second.Send(protocol.ClientMessage{Command: &protocol.Command{Sequence: 1, Action: protocol.ActionEnd}})
		if c.Loop.RunFor(time.Second); first.HasLeft || !second.HasLeft {
			t.Errorf("delay %s: HasLeft is %t and %t, expected only the removed host to have left", delay, first.HasLeft, second.HasLeft)
		}
	}
}

func TestAnotherCommandWithAUsedSequenceIsNoRepetition(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	host, guests := startHostedRoom(c, 2)
	checkCommandCode(t, c, host, listCommands(guests[0])[0], "")
	command := listCommands(guests[1])[0]
	checkCommandCode(t, c, host, command, "")
	c.Loop.RunFor(time.Second)
	guests[1].PublishWithVersions(microphoneSource, &protocol.SourceVersions{Microphone: guests[1].RosterVersion})
	c.Loop.RunFor(time.Second)
	command.Sequence = 1
	host.Send(protocol.ClientMessage{Command: &command})
	c.Loop.RunFor(time.Second)
	if actual := describeMicrophones(c); actual != "100" {
		t.Fatalf("the microphones are %q, expected \"100\"", actual)
	}
}
