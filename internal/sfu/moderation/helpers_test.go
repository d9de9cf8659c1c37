package moderation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const room = "standup"

type (
	client  = controltest.Client
	command = protocol.Command
)

var (
	microphone   = protocol.Publishing{Microphone: true}
	publishRight = protocol.Rights{CanPublish: true}
	hostRight    = protocol.Rights{IsHost: true}
)

// meeting is a room with a host, and the guests that have joined after it.
type meeting struct {
	*controltest.Cluster
	t      *testing.T
	host   *client
	guests []*client
}

func startMeeting(t *testing.T, sectionSize, guestCount int) *meeting {
	m := &meeting{Cluster: controltest.New(t, controltest.Options{NodeCount: 5, SectionSize: sectionSize}), t: t}
	m.host = m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })
	for range guestCount {
		m.guests = append(m.guests, m.startClient(nil))
	}
	m.Loop.RunFor(2 * time.Second)
	return m
}

// runInBothLayouts runs test in a room on one node, and in one whose third member is on another.
func runInBothLayouts(t *testing.T, test func(*testing.T, *meeting)) {
	t.Parallel()
	for name, sectionSize := range map[string]int{"one node": 0, "sections": 2} {
		t.Run(name, func(t *testing.T) { test(t, startMeeting(t, sectionSize, 2)) })
	}
}

// startClient returns a client whose join has been accepted or refused.
func (m *meeting) startClient(configure func(*client)) *client {
	c := m.NewClient(room)
	if c.ExpectsOtherRights = true; configure != nil {
		configure(c)
	}
	c.Start()
	m.WaitUntil(15*time.Second, "the join has an answer", func() bool { return c.IsConfirmed() || isLockedOut(c) })
	c.HasLeft = isLockedOut(c)
	return c
}

func isLockedOut(c *client) bool {
	return slices.ContainsFunc(c.Errors, func(err protocol.Error) bool { return err.Code == protocol.ErrorRoomLocked })
}

func (m *meeting) leaveRoom(c *client) {
	c.Leave()
	m.WaitUntil(15*time.Second, "the member has left", func() bool { return c.HasLeft })
}

// reloadClient leaves, and joins with a new token that has the same claims.
func (m *meeting) reloadClient(previous *client) *client {
	m.leaveRoom(previous)
	return m.startClient(func(c *client) { c.Claims = previous.Claims })
}

func (m *meeting) runCommand(sender *client, sent command) protocol.CommandResult {
	return m.awaitResult(sender, sender.SendCommand(sent), sent)
}

// awaitResult repeats the command with sequence after each ErrorUnavailable. The result of an end is zero.
func (m *meeting) awaitResult(sender *client, sequence uint32, sent command) (result protocol.CommandResult) {
	m.WaitUntil(15*time.Second, "the command has a result", func() (hasResult bool) {
		result, hasResult = sender.CommandResults[sequence]
		if hasResult && result.Error != nil && result.Error.Code == protocol.ErrorUnavailable {
			sender.RepeatCommand(sequence, sent)
			return false
		}
		return hasResult || sent.Action == protocol.ActionEnd && sender.HasLeft
	})
	return result
}

// checkCommand runs sent, and expects it to be enforced if code is empty.
func (m *meeting) checkCommand(sender *client, sent command, code protocol.ErrorCode) {
	m.t.Helper()
	if result := m.runCommand(sender, sent); code == "" && !result.IsEnforced || code != "" && (result.Error == nil || result.Error.Code != code) {
		m.t.Fatalf("the result of %+v is %+v with error %v, expected code %q", sent, result, result.Error, code)
	}
	m.Loop.RunFor(protocol.CommandInterval)
}

func (m *meeting) runHostCommands(commands ...command) {
	m.t.Helper()
	for _, sent := range commands {
		m.checkCommand(m.host, sent, "")
	}
}

// readMember returns the stored entry with the identity of c.
func (m *meeting) readMember(c *client) protocol.Member {
	m.t.Helper()
	members := m.ReadRoster(room).Members
	index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.Identity == c.Claims.Identity })
	if index < 0 {
		m.t.Fatalf("the members are %+v, expected %s among them", members, c.Claims.Identity)
	}
	return members[index]
}

func (m *meeting) killOwner() {
	owner, _ := m.GetRoles(room)
	owner.Kill()
	m.Loop.RunFor(3 * time.Second)
}

// requestSources turns sources on, and returns those that the member's node then forwards.
func (m *meeting) requestSources(c *client, sources protocol.Publishing) protocol.Publishing {
	versions := &protocol.SourceVersions{}
	versions.SetVersion(sources, c.RosterVersion)
	c.PublishWithVersions(sources, versions)
	m.WaitUntil(5*time.Second, "the update is acknowledged", func() bool { return c.GetPendingCount() == 0 && c.GetMediaNode() != nil })
	m.Loop.RunFor(100 * time.Millisecond)
	return c.GetMediaNode().Workers.GetForwardedSources(c)
}

func checkEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func newAttributes(key, value string) protocol.Attributes {
	return protocol.NewAttributes(map[string]string{key: value})
}
