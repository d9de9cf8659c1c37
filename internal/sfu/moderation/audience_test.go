package moderation_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

func setAudienceToken(c *client) { c.Claims.IsAudience, c.Claims.Rights.CanPublish = true, false }

// awaitViews waits until each of clients has the stored members that it may see, its own entry and the counts.
func (m *meeting) awaitViews(clients ...*client) {
	m.t.Helper()
	stored := m.ReadRoster(room)
	var counts protocol.Audience
	for _, member := range stored.Members {
		if member.IsAudience {
			counts.Count++
			counts.RaisedHandCount += int(min(member.HandVersion, 1))
		}
	}
	for _, c := range clients {
		own := m.readMember(c)
		if own.IsWaiting {
			checkEqual(m.t, "a waiting guest's counts", protocol.Audience{}, c.Audience)
			checkEqual(m.t, "the size of a waiting guest's roster", 1, len(c.Members))
			continue
		}
		expected := slices.DeleteFunc(slices.Clone(stored.Members), func(member protocol.Member) bool {
			return member.ID != own.ID && (member.IsAudience || member.IsWaiting && !own.IsHost)
		})
		m.WaitUntil(10*time.Second, fmt.Sprintf("%s has the members %+v and %+v", own.Identity, expected, counts), func() bool {
			actual := slices.SortedFunc(slices.Values(c.Members), func(a, b protocol.Member) int { return cmp.Compare(a.ID, b.ID) })
			return slices.Equal(actual, expected) &&
				c.Audience == counts && c.Rights == own.GetListedRights() && (c.IgnoresRanges || c.RoomState == stored.RoomState)
		})
		for _, change := range c.Changes {
			if change.Member.IsAudience && change.Member.ID != own.ID && change.Reason != protocol.LeaveAudience {
				m.t.Fatalf("%s has received %+v", own.Identity, change)
			}
		}
	}
}

func TestAudienceIsStoredAndOnlyCounted(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		changeCount := len(m.host.Changes)
		first, second, third := m.startClient(setAudienceToken), m.startClient(setAudienceToken), m.startClient(setAudienceToken)
		m.checkCommand(second, command{Action: protocol.ActionRaiseHand}, "")
		m.leaveRoom(third)
		m.awaitViews(m.host, m.guests[0], first, second)
		checkEqual(t, "the host's counts", protocol.Audience{Count: 2, RaisedHandCount: 1}, m.host.Audience)
		checkEqual(t, "the number of the host's changes", changeCount, len(m.host.Changes))

		first.SendData("question")
		m.WaitUntil(time.Second, "the message has arrived", func() bool { return len(second.Data) == 1 && len(m.host.Data) == 1 })
		checkEqual(t, "the message's sender", first.Claims.Identity, m.host.Data[0].FromIdentity)

		m.runHostCommands(command{Action: protocol.ActionRemove, Identity: first.Claims.Identity})
		checkEqual(t, "HasLeft after the removal", true, first.HasLeft)
		m.awaitViews(m.host, second)
	})
}

func TestPromotionListsAMemberOfTheAudienceOnItsSession(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		speaker, viewer := m.startClient(setAudienceToken), m.startClient(setAudienceToken)
		m.runHostCommands(command{Action: protocol.ActionPromote, Identity: speaker.Claims.Identity, Rights: publishRight})
		m.awaitViews(m.host, speaker, viewer)
		checkEqual(t, "the kind of the viewer's last change", protocol.ChangeJoin, viewer.Changes[len(viewer.Changes)-1].Kind)
		checkEqual(t, "the forwarded sources", microphone, m.requestSources(speaker, microphone))

		m.runHostCommands(command{Action: protocol.ActionDemote, Identity: speaker.Claims.Identity, Rights: publishRight})
		m.awaitViews(m.host, speaker, viewer)
		checkEqual(t, "the reason of the viewer's last change", protocol.LeaveAudience, viewer.Changes[len(viewer.Changes)-1].Reason)
		checkEqual(t, "the forwarded sources after the demotion", protocol.Publishing{}, m.requestSources(speaker, microphone))
		checkEqual(t, "the number of sessions", 1, speaker.SessionCount)
	})
}

func TestRoomStateReachesARoomWithOnlyAnAudience(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	first, second := m.startClient(setAudienceToken), m.startClient(setAudienceToken)
	m.leaveRoom(m.host)
	m.Gateways[0].Run(func() {
		m.Gateways[0].Gateway.RunCommand(room, command{Action: protocol.ActionLock}, func(protocol.Enforcement, *protocol.Error) {})
	})
	m.WaitUntil(time.Second, "the room is locked", func() bool { return second.RoomState.IsLocked })
	m.awaitViews(first, second)
}

// A client notices a mute only once it has reached the version of its update's Ack.
func TestAckHasAVersionThatItsClientReaches(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.requestSources(m.host, microphone)
	m.startClient(setAudienceToken)
	m.host.AckVersion = 0
	m.host.Send(protocol.ClientMessage{Update: &protocol.Update{Sequence: 1, Publishing: microphone}})
	m.Loop.RunFor(time.Second)
	checkEqual(t, "the Ack's version", m.host.RosterVersion, m.host.AckVersion)
}

func TestSyncThatAcceptsARangeGetsNoSnapshot(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.startClient(setAudienceToken)
	m.host.Members = nil
	m.host.Send(protocol.ClientMessage{Sync: &protocol.Sync{RosterVersion: m.host.RosterVersion, AcceptsRange: true}})
	m.Loop.RunFor(time.Second)
	checkEqual(t, "the version", m.ReadRoster(room).Version, m.host.RosterVersion)
	checkEqual(t, "the number of members from a snapshot", 0, len(m.host.Members))
}

func TestHostPagesAndSearchesTheAudience(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	var viewers []*client
	for index := range protocol.AudiencePageSize + 5 {
		viewers = append(viewers, m.startClient(func(c *client) {
			setAudienceToken(c)
			c.Claims.Name, c.Join.IsSignallingOnly = fmt.Sprintf("Élise %d.", index), true
		}))
	}
	checkPage := func(query protocol.AudienceQuery, expected ...*client) (next uint64) {
		t.Helper()
		page := m.runCommand(m.host, command{Action: protocol.ActionListAudience, Query: query}).Audience
		if page.Members == nil || !slices.EqualFunc(page.Members, expected, func(member protocol.Member, c *client) bool { return member.ID == c.MemberID }) {
			t.Fatalf("the page of %+v is %+v, expected %d members", query, page, len(expected))
		}
		return page.Next
	}
	next := checkPage(protocol.AudienceQuery{}, viewers[:protocol.AudiencePageSize]...)
	checkEqual(t, "Next of the last page", 0, checkPage(protocol.AudienceQuery{After: next}, viewers[protocol.AudiencePageSize:]...))
	checkPage(protocol.AudienceQuery{Search: "éLISE 7."}, viewers[7])
	checkPage(protocol.AudienceQuery{HasRaisedHand: true})
	m.checkCommand(viewers[9], command{Action: protocol.ActionRaiseHand}, "")
	m.checkCommand(viewers[2], command{Action: protocol.ActionRaiseHand}, "")
	checkPage(protocol.AudienceQuery{HasRaisedHand: true}, viewers[9], viewers[2])
	m.checkCommand(m.guests[0], command{Action: protocol.ActionListAudience}, protocol.ErrorForbidden)
	m.checkCommand(m.host, command{Action: protocol.ActionLock, Query: protocol.AudienceQuery{After: 1}}, protocol.ErrorBadRequest)
}

// runAudienceSchedule returns the stored state after each of the random steps of seed. Half of its clients ignore ranges.
func runAudienceSchedule(t *testing.T, seed uint64, hasFaults bool) (states []string) {
	m := startMeeting(t, int(seed%2*2), 1)
	random, faultRandom := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	m.guests[0].IgnoresRanges = true
	for index := range 4 {
		if index == 3 {
			m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
		}
		m.guests = append(m.guests, m.startClient(func(c *client) { setAudienceToken(c); c.IgnoresRanges = index == 0 }))
	}
	for range 25 {
		index, endTime := random.IntN(len(m.guests)), m.Loop.Now().Add(2*time.Second)
		target := m.guests[index]
		commands := listCommands(target)
		for _, action := range slices.Repeat([]protocol.CommandAction{protocol.ActionPromote, protocol.ActionDemote}, 4) {
			commands = append(commands, command{Action: action, Identity: target.Claims.Identity, Rights: publishRight})
		}
		sent := commands[random.IntN(len(commands))]
		if hasFaults {
			m.injectFault(faultRandom)
			m.guests[faultRandom.IntN(len(m.guests))].Disconnect()
		}
		if random.IntN(4) == 0 {
			m.leaveRoom(target)
			m.guests[index] = m.startClient(func(c *client) { c.Claims, c.IgnoresRanges = target.Claims, target.IgnoresRanges })
		} else if result := m.runCommand(m.host, sent); result.Error != nil {
			t.Fatalf("%+v failed: %v", sent, result.Error)
		}
		m.Loop.RunFor(max(0, endTime.Sub(m.Loop.Now())))
		stored := m.ReadRoster(room)
		states = append(states, fmt.Sprintf("%d %+v %+v", stored.Version, stored.RoomState, stored.Members))
		m.awaitViews(append(slices.Clone(m.guests), m.host)...)
	}
	return states
}

func TestFaultsChangeNoViewOfAnAudience(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected := runAudienceSchedule(t, seed, false)
			for step, actual := range runAudienceSchedule(t, seed, true) {
				checkEqual(t, fmt.Sprintf("the state after step %d", step), expected[step], actual)
			}
		})
	}
}

func TestClientThatIgnoresRangesLearnsOfABriefMember(t *testing.T) {
	expectedfailure.Mark(t, "such a client gets at most one snapshot a second in place of the changes")
	m := startMeeting(t, 0, 1)
	earlier := m.guests[0]
	earlier.IgnoresRanges = true
	m.startClient(setAudienceToken)
	brief := m.startClient(nil)
	m.startClient(setAudienceToken)
	m.leaveRoom(brief)
	m.Loop.RunFor(3 * time.Second)
	checkEqual(t, "whether it has the leave", true, slices.ContainsFunc(earlier.Changes, func(change protocol.RosterChange) bool {
		return change.Member.ID == brief.MemberID && change.Reason == protocol.LeaveRequested
	}))
}
