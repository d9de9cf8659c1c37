package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var microphoneSource = protocol.Publishing{Microphone: true}

// startHostedRoom returns a host, and the guestCount members that have joined after it.
func startHostedRoom(c *cluster, guestCount int) (host *client, guests []*client) {
	host = c.NewClient(room)
	host.Claims.Rights.IsHost = true
	host.Start()
	c.Loop.RunFor(100 * time.Millisecond)
	for range guestCount {
		guests = append(guests, c.NewClient(room).Start())
	}
	c.WaitUntil(10*time.Second, "all have media", func() bool {
		return !slices.ContainsFunc(guests, func(guest *client) bool { return guest.GetMediaNode() == nil })
	})
	c.Loop.RunFor(2 * time.Second)
	return host, guests
}

func waitForResult(c *cluster, sender *client, sequence uint32) (result protocol.CommandResult) {
	c.WaitUntil(15*time.Second, "the command has a result", func() (hasResult bool) {
		result, hasResult = sender.CommandResults[sequence]
		return hasResult
	})
	return result
}

func checkCommandCode(t *testing.T, c *cluster, sender *client, command protocol.Command, expected protocol.ErrorCode) {
	t.Helper()
	result := waitForResult(c, sender, sender.SendCommand(command))
	if expected == "" && !result.IsEnforced || expected != "" && (result.Error == nil || result.Error.Code != expected) {
		t.Fatalf("the result of %+v is %+v with error %v, expected code %q", command, result, result.Error, expected)
	}
}

func listCommands(target *client) []protocol.Command {
	return []protocol.Command{
		{Action: protocol.ActionMute, Identity: target.Claims.Identity, Sources: microphoneSource},
		{Action: protocol.ActionMuteAll, Sources: microphoneSource},
		{Action: protocol.ActionRemove, Identity: target.Claims.Identity},
		{Action: protocol.ActionEnd},
	}
}

// describeMicrophones returns a digit for each stored member, which is 1 if its microphone is on.
func describeMicrophones(c *cluster) (digits string) {
	for _, member := range c.ReadRoster(room).Members {
		digits += map[bool]string{false: "0", true: "1"}[member.Publishing.Microphone]
	}
	return digits
}

func TestCommandTakesEffectOnceAlthoughAProcessIsKilled(t *testing.T) {
	t.Parallel()
	for _, sectionSize := range []int{0, 2} {
		for _, victim := range []string{"owner", "standby", "gateway"} {
			for index, expected := range []struct{ changeCount, memberCount, mutedCount int }{{1, 4, 1}, {3, 4, 3}, {1, 3, 0}, {4, 0, 0}} {
				for delay := time.Duration(0); delay <= 15*time.Millisecond; delay += 3 * time.Millisecond {
					t.Run(fmt.Sprintf("sectionSize %d, %s, command %d, %s", sectionSize, victim, index, delay), func(t *testing.T) {
						c := controltest.New(t, controltest.Options{NodeCount: 5, SectionSize: sectionSize})
						host, guests := startHostedRoom(c, 3)
						owner, standby := c.GetRoles(room)
						command, startVersion := listCommands(guests[2])[index], c.ReadHeader(room).Version
						c.Loop.RunAfter(delay, map[string]*process{"owner": owner, "standby": standby, "gateway": host.GetGateway()}[victim].Kill)
						if command.Action == protocol.ActionEnd {
							host.SendCommand(command)
							c.WaitUntil(15*time.Second, "the host has left", func() bool { return host.HasLeft })
						} else if result := waitForResult(c, host, host.SendCommand(command)); !result.IsEnforced {
							// A removed client acknowledges its leave only once, and a killed owner may not have stored that.
							mayBePending := victim == "owner" && command.Action == protocol.ActionRemove
							if !mayBePending || !slices.Equal(result.Pending, []string{command.Identity}) {
								t.Fatalf("the result is %+v with error %v, expected it to be enforced", result, result.Error)
							}
						}
						digits := describeMicrophones(c)
						if len(digits) != expected.memberCount || strings.Count(digits, "0") != expected.mutedCount || strings.HasPrefix(digits, "0") {
							t.Fatalf("the microphones are %q, expected %+v", digits, expected)
						}
						c.Loop.RunFor(time.Second)
						if count := c.ReadHeader(room).Version - startVersion; count != uint64(expected.changeCount) {
							t.Fatalf("the command made %d changes, expected %d", count, expected.changeCount)
						}
					})
				}
			}
		}
	}
}

func TestRepeatedCommandLeavesLaterChangesAlone(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		c := controltest.New(t, controltest.Options{})
		host, guests := startHostedRoom(c, 2)
		command := listCommands(guests[0])[index]
		checkCommandCode(t, c, host, command, "")
		if c.Loop.RunFor(time.Second); command.Action == protocol.ActionRemove {
			invited := c.NewClient(room)
			invited.Claims.Identity = command.Identity
			invited.Start()
		} else {
			guests[0].PublishWithVersions(microphoneSource, &protocol.SourceVersions{Microphone: guests[0].RosterVersion})
		}
		c.Loop.RunFor(time.Second)
		owner, _ := c.GetRoles(room)
		owner.Kill()
		host.GetGateway().Kill()
		c.Loop.RunFor(5 * time.Second)
		expected := describeMicrophones(c)
		command.Sequence = 1
		host.Send(protocol.ClientMessage{Command: &command})
		c.Loop.RunFor(time.Second)
		if actual := describeMicrophones(c); !host.IsConfirmed() || actual != expected || strings.Count(actual, "1") < 2 || len(actual) != 3 {
			t.Fatalf("after a repeated %s the microphones are %q, and were %q", command.Action, actual, expected)
		}
		// With a further sequence, the same request is a new one.
		checkCommandCode(t, c, host, command, "")
		if actual := describeMicrophones(c); actual == expected {
			t.Fatalf("a second %s left the microphones at %q", command.Action, actual)
		}
	}
}

func TestRefusedCommandChangesNothing(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	host, guests := startHostedRoom(c, 2)
	startVersion := c.ReadHeader(room).Version
	for _, command := range listCommands(guests[1]) {
		checkCommandCode(t, c, guests[0], command, protocol.ErrorForbidden)
	}
	for command, code := range map[protocol.Command]protocol.ErrorCode{
		{Action: "no-such-verb"}:                                            protocol.ErrorBadRequest,
		{Action: protocol.ActionMuteAll}:                                    protocol.ErrorBadRequest,
		{Action: protocol.ActionEnd, Identity: "user-2"}:                    protocol.ErrorBadRequest,
		{Action: protocol.ActionRemove, Identity: host.Claims.Identity}:     protocol.ErrorBadRequest,
		{Action: protocol.ActionRemove, Identity: "absent"}:                 protocol.ErrorNotFound,
		{Action: protocol.ActionRemove, Identity: strings.Repeat("x", 129)}: protocol.ErrorTooLarge,
	} {
		checkCommandCode(t, c, host, command, code)
	}
	if version := c.ReadHeader(room).Version; version != startVersion || len(host.Errors)+len(guests[0].Errors) > 0 {
		t.Fatalf("the version is %d with errors %v and %v, expected %d and none", version, host.Errors, guests[0].Errors, startVersion)
	}
}

func TestOwnerRefusesTheCommandOfARemovedHost(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	first, _ := startHostedRoom(c, 1)
	second, _ := startHostedRoom(c, 0)
	first.SendCommand(protocol.Command{Action: protocol.ActionRemove, Identity: second.Claims.Identity})
	second.SendCommand(protocol.Command{Action: protocol.ActionRemove, Identity: first.Claims.Identity})
	if c.Loop.RunFor(time.Second); first.HasLeft == second.HasLeft {
		t.Fatalf("HasLeft is %t for both hosts, expected one to remain", first.HasLeft)
	}
}

func TestCommandsBeyondTheBurstAreRefusedAtOnce(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	host, guests := startHostedRoom(c, 1)
	command := listCommands(guests[0])[0]
	for range protocol.MaxPendingCommands {
		host.SendCommand(command)
	}
	checkCommandCode(t, c, host, command, protocol.ErrorRateLimited)
	if len(host.CommandResults) != 1 || !waitForResult(c, host, protocol.MaxPendingCommands).IsEnforced {
		t.Fatalf("the results are %+v, expected the refusal to precede the others, which succeed", host.CommandResults)
	}
	c.Loop.RunFor(protocol.CommandInterval)
	checkCommandCode(t, c, host, command, "")
}

func TestMuteAllNamesTheMembersThatADroppedNodeMayServe(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	// The changes take several transactions, and a client acknowledges only the one that has its own.
	host, guests := startHostedRoom(c, 150)
	omitAcknowledgements(guests[:1])
	c.ListStandbys(room)[0].SetIsolation(true, true)
	// The second request changes nothing, and still depends on the first.
	for range 2 {
		result := waitForResult(c, host, host.SendCommand(listCommands(host)[1]))
		if result.Error != nil || result.IsEnforced || !slices.Equal(result.Pending, []string{guests[0].Claims.Identity}) {
			t.Fatalf("the result is %+v with error %v, expected only %s to be pending", result, result.Error, guests[0].Claims.Identity)
		}
	}
}

func TestMuteAllOfAThousandMembersTakesUnder500Milliseconds(t *testing.T) {
	t.Parallel()
	for _, sectionSize := range []int{0, 250} {
		c := controltest.New(t, controltest.Options{NodeCount: 6, MaxParticipants: 5000, EgressLimit: 100_000_000_000, SectionSize: sectionSize})
		for range 1000 {
			guest := c.NewClient(room)
			guest.IgnoresRoster = true
			guest.Start()
			c.Loop.RunFor(time.Millisecond)
		}
		host, _ := startHostedRoom(c, 0)
		if !host.IsConfirmed() {
			t.Fatalf("the host has errors %v, expected it to have joined", host.Errors)
		}
		startTime := c.Loop.Now()
		checkCommandCode(t, c, host, listCommands(host)[1], "")
		elapsed, mutedCount := c.Loop.Now().Sub(startTime), strings.Count(describeMicrophones(c), "0")
		if t.Logf("sectionSize %d: %s", sectionSize, elapsed); elapsed >= 500*time.Millisecond || mutedCount != 1000 {
			t.Errorf("sectionSize %d: %d members were muted in %s, expected 1000 in under 500ms", sectionSize, mutedCount, elapsed)
		}
	}
}
