package moderation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestOnlyHostsReceiveWaitingGuests(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
		connected, absent := m.guests[0], m.guests[1]
		absent.IsOffline = true
		absent.Disconnect()
		admitted, denied, viewer := m.startClient(nil), m.startClient(nil), m.startClient(setAudienceToken)
		m.awaitViews(m.host, connected, m.reloadClient(m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })))
		m.runHostCommands(command{Action: protocol.ActionRemove, Identity: denied.Claims.Identity},
			command{Action: protocol.ActionAdmit, Identity: viewer.Claims.Identity},
			command{Action: protocol.ActionAdmit, Identity: admitted.Claims.Identity})
		waiting := m.startClient(nil)
		absent.IsOffline = false
		m.awaitViews(m.host, connected, absent, admitted, viewer, waiting)
		for _, change := range slices.Concat(connected.Changes, absent.Changes) {
			if change.Member.IsWaiting || change.Member.ID == viewer.MemberID {
				t.Errorf("a member without the host right has received %+v", change)
			}
		}
	})
}

// The commands of a step share a commit or follow each other closely, and some clients miss them.
func TestViewsFollowTheHostRightAndAdmissions(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, random := startMeeting(t, int(seed%2*2), 3), rand.New(rand.NewPCG(seed, 0))
			m.StoreReplyJitter, m.guests[0].IgnoresRanges = 20*time.Millisecond, true
			m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
			for range 15 {
				m.guests[random.IntN(len(m.guests))].Disconnect()
				for range 3 {
					identity := m.guests[random.IntN(len(m.guests))].Claims.Identity
					m.host.SendCommand([]command{
						{Action: protocol.ActionPromote, Identity: identity, Rights: hostRight},
						{Action: protocol.ActionDemote, Identity: identity, Rights: hostRight},
						{Action: protocol.ActionAdmit, Identity: identity},
						{Action: protocol.ActionLowerHand, Identity: identity},
					}[random.IntN(4)])
				}
				if random.IntN(2) == 0 {
					m.guests = append(m.guests, m.startClient(func(c *client) {
						if random.IntN(3) == 0 {
							setAudienceToken(c)
						}
					}))
				}
				if random.IntN(5) == 0 {
					m.injectFault(random)
				}
				m.Loop.RunFor(2 * time.Second)
				m.WaitUntil(20*time.Second, "the commands have results", func() bool { return m.host.GetPendingCount() == 0 })
				m.awaitViews(append(slices.Clone(m.guests), m.host)...)
			}
		})
	}
}
