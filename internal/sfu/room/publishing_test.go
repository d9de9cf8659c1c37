package room_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestUpdatesTakeEffectWithoutTheStore(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 3)
	speaker, muted, viewer := members[0], members[1], members[2]
	runCommand(c, host, command{Action: protocol.ActionMute, MemberID: muted.MemberID, Sources: microphone})
	runCommand(c, host, command{Action: protocol.ActionDemote, MemberID: viewer.MemberID, Rights: publishRight})
	c.IsStoreDown = true
	screen := protocol.Publishing{Screen: true}
	for range 2 {
		for _, publishing := range []protocol.Publishing{{}, microphone, screen} {
			speaker.Publish(publishing)
			viewer.Publish(publishing)
			c.Loop.RunFor(200 * time.Millisecond)
			checkPublishing(t, c, host, speaker, publishing)
		}
		killOwner(c)
		checkPublishing(t, c, host, speaker, screen)
		checkPublishing(t, c, host, muted, protocol.Publishing{Camera: true})
		checkPublishing(t, c, host, viewer, protocol.Publishing{})
	}
	if count := speaker.GetPendingCount(); count != 6 {
		t.Fatalf("%d updates are unacknowledged, expected all 6", count)
	}

	// The owner commits the update that it inherited, although the client cannot repeat it.
	c.IsStoreDown, speaker.IsOffline = false, true
	c.Loop.RunFor(2 * time.Second)
	checkPublishing(t, c, host, speaker, screen)
	c.CheckRosters(host)
	if len(host.Provisional) > 0 {
		t.Errorf("%v is provisional after the commit", host.Provisional)
	}
}

func TestUpdateThatCrossesAMuteDoesNotUndoIt(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 1)
	member, sharing := members[0], protocol.Publishing{Microphone: true, Screen: true}
	member.IsOffline = true
	runCommand(c, host, command{Action: protocol.ActionMuteAll, Sources: microphone})
	member.Publish(sharing)
	member.IsOffline = false
	for _, isStoreDown := range []bool{true, false} {
		c.IsStoreDown = isStoreDown
		c.Loop.RunFor(2 * time.Second)
		checkPublishing(t, c, host, member, protocol.Publishing{Screen: true})
	}
	member.Publish(sharing)
	c.Loop.RunFor(100 * time.Millisecond)
	checkPublishing(t, c, host, member, sharing)
}
