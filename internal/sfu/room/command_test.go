package room_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

type command = protocol.Command

var (
	microphone   = protocol.Publishing{Microphone: true}
	publishRight = protocol.Rights{CanPublish: true}
	hostRight    = protocol.Rights{IsHost: true}
)

// startHostedRoom joins a host as member 1, and then memberCount members with a microphone and a camera.
func startHostedRoom(c *cluster, memberCount int) (host *client, members []*client) {
	for index := range 1 + memberCount {
		member := c.NewClient(roomName)
		member.Claims.Rights.IsHost, member.MayChangeRights = index == 0, true
		members = append(members, member.Start())
		c.Loop.RunFor(20 * time.Millisecond)
	}
	c.WaitUntilProtected(10*time.Second, roomName, len(members))
	return members[0], members[1:]
}

func runCommand(c *cluster, sender *client, request command) {
	sender.SendCommand(request)
	c.WaitUntil(5*time.Second, "the command is answered", func() bool { return sender.GetPendingCount() == 0 })
}

// getEntry returns what observer shows of member.
func getEntry(observer, member *client) protocol.Member {
	index := slices.IndexFunc(observer.Members, func(entry protocol.Member) bool { return entry.ID == member.MemberID })
	entry := observer.Members[index]
	for _, provisional := range observer.Provisional {
		if provisional.ID == entry.ID {
			entry.Publishing = provisional.Publishing
		}
	}
	return entry
}

// checkPublishing checks what observer shows of member, and what the owner forwards.
func checkPublishing(t *testing.T, c *cluster, observer, member *client, expected protocol.Publishing) {
	t.Helper()
	owner, _ := c.GetRoles(roomName)
	shown, forwarded := getEntry(observer, member).Publishing, owner.Workers.GetSession(member).Publishing
	if shown != expected || forwarded != expected {
		t.Fatalf("%+v is shown and %+v is forwarded, expected %+v", shown, forwarded, expected)
	}
}

func TestBadCommandIsRefusedAndChangesNothing(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 1)
	const forbidden, invalid = protocol.ErrorForbidden, protocol.ErrorBadRequest
	for _, test := range []struct {
		sender  *client
		request command
		code    protocol.ErrorCode
		text    string
	}{
		{members[0], command{Action: "promote", MemberID: 2, Rights: hostRight}, forbidden, "host right"},
		{members[0], command{Action: "demote", MemberID: 1, Rights: hostRight}, forbidden, "host right"},
		{members[0], command{Action: "mute", MemberID: 1, Sources: microphone}, forbidden, "host right"},
		{members[0], command{Action: "mute-all", Sources: microphone}, forbidden, "host right"},
		{members[0], command{Action: "remove", MemberID: 1}, forbidden, "host right"},
		{members[0], command{Action: "lower-hand", MemberID: 1}, forbidden, "host right"},
		{host, command{Action: "raise-hand", MemberID: 2}, forbidden, "its own hand"},
		{host, command{Action: "ban", MemberID: 2}, invalid, `action is "ban"`},
		{host, command{Action: "mute", MemberID: 2}, invalid, "needs sources"},
		{host, command{Action: "mute", Sources: microphone}, invalid, "needs memberId"},
		{host, command{Action: "mute-all", MemberID: 2, Sources: microphone}, invalid, "takes no memberId"},
		{host, command{Action: "promote", MemberID: 2}, invalid, "needs rights"},
		{host, command{Action: "remove", MemberID: 1}, invalid, "cannot remove itself"},
		{host, command{Action: "remove", MemberID: 9}, protocol.ErrorNotFound, "member 9"},
	} {
		test.sender.Errors = nil
		runCommand(c, test.sender, test.request)
		errors, version := test.sender.Errors, c.ReadRoster(roomName).Version
		if len(errors) != 1 || errors[0].Code != test.code || errors[0].IsFatal ||
			!strings.Contains(errors[0].Message, test.text) || version != 2 {
			t.Errorf("%+v: errors %v at version %d, expected %s with %q at version 2",
				test.request, errors, version, test.code, test.text)
		}
	}
}

func TestChangedRightsAreEnforcedAndSurviveEveryFailure(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 6})
	host, members := startHostedRoom(c, 1)
	member, tokenRights := members[0], members[0].Claims.Rights
	tiles := []protocol.Tile{{Track: protocol.Track{MemberID: 1, Source: protocol.SourceCamera}}}
	member.Send(protocol.ClientMessage{Subscribe: &protocol.Subscription{Tiles: tiles}})
	runCommand(c, host, command{Action: protocol.ActionDemote, MemberID: 2, Rights: tokenRights})
	killOwnerAndStandbys(c)
	member.Publish(microphone)
	member.SendData("refused")
	member.Send(protocol.ClientMessage{Subscribe: &protocol.Subscription{Tiles: tiles}})
	c.Loop.RunFor(time.Second)
	checkPublishing(t, c, host, member, protocol.Publishing{})
	owner, _ := c.GetRoles(roomName)
	session := owner.Workers.GetSession(member)
	if len(member.Errors) != 3 || session.Rights != (protocol.Rights{}) || len(session.Subscription.Tiles) > 0 {
		t.Fatalf("errors %v, rights %+v and tiles %v; expected 3 errors and nothing else",
			member.Errors, session.Rights, session.Subscription.Tiles)
	}

	tokenRights.IsHost = true
	runCommand(c, host, command{Action: protocol.ActionPromote, MemberID: 2, Rights: tokenRights})
	killOwner(c)
	member.Publish(protocol.Publishing{Screen: true})
	member.SendData("accepted")
	runCommand(c, member, command{Action: protocol.ActionMute, MemberID: 1, Sources: microphone})
	checkPublishing(t, c, host, member, protocol.Publishing{Screen: true})
	checkPublishing(t, c, member, host, protocol.Publishing{Camera: true})
	if actual := listTexts(host); !slices.Equal(actual, []string{"accepted"}) {
		t.Errorf("the host received %q, expected only the accepted message", actual)
	}
}

func TestRepeatedCommandUndoesNoLaterChange(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 1)
	requests := []command{
		{Sequence: 1, Action: protocol.ActionDemote, MemberID: 2, Rights: hostRight},
		{Sequence: 2, Action: protocol.ActionPromote, MemberID: 2, Rights: hostRight},
		{Sequence: 3, Action: protocol.ActionMuteAll, Sources: microphone},
	}
	for _, request := range requests {
		runCommand(c, host, request)
	}
	members[0].Publish(microphone)
	killOwner(c)
	version := c.ReadRoster(roomName).Version
	for _, request := range requests {
		host.Send(protocol.ClientMessage{Command: &request})
	}
	c.Loop.RunFor(time.Second)
	if actual := c.ReadRoster(roomName).Version; actual != version || len(host.Errors) > 0 {
		t.Errorf("roster version %d and errors %v, expected version %d and no error", actual, host.Errors, version)
	}
}

func TestRaisedHandsKeepTheirOrder(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 3)
	for _, index := range []int{2, 0, 1, 2} {
		runCommand(c, members[index], command{Action: protocol.ActionRaiseHand, MemberID: members[index].MemberID})
	}
	runCommand(c, host, command{Action: protocol.ActionLowerHand, MemberID: members[1].MemberID})
	killOwner(c)
	newcomer := c.NewClient(roomName).Start()
	c.Loop.RunFor(time.Second)
	for index, expected := range []uint64{6, 0, 5} {
		if actual := getEntry(newcomer, members[index]).RaisedHandVersion; actual != expected {
			t.Errorf("member %d has RaisedHandVersion %d, expected %d", index, actual, expected)
		}
	}
}

func TestMuteAllTakesFewWritesAndSparesItsSender(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 130)
	writeCount := c.WriteCount
	runCommand(c, host, command{Action: protocol.ActionMuteAll, Sources: microphone})
	if actual := c.WriteCount - writeCount; actual > 3 {
		t.Errorf("muting 130 members took %d writes, expected 3", actual)
	}
	checkPublishing(t, c, host, host, host.Join.Publishing)
	for _, member := range members {
		checkPublishing(t, c, member, member, protocol.Publishing{Camera: true})
	}
}
