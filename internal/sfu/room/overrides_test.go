package room_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func signToken(t *testing.T, c *cluster, member *client, issueTime time.Time) string {
	t.Helper()
	expiry := c.Loop.GetWallTime().Add(2 * room.RemovalLifetime).ToStandard()
	token, err := c.Keyring.SignAccessTokenAt(member.Claims, issueTime, expiry)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

// joinWithToken makes one attempt to join.
func joinWithToken(c *cluster, token string) *client {
	member := c.NewClient(roomName)
	member.Join.Token, member.MayChangeRights = token, true
	member.Start()
	c.WaitUntil(5*time.Second, "the join is answered", func() bool {
		return member.MemberID != 0 || member.Errors != nil
	})
	member.HasLeft = member.MemberID == 0
	return member
}

func checkRemoved(t *testing.T, c *cluster, token string) {
	t.Helper()
	member := joinWithToken(c, token)
	if member.MemberID != 0 || member.Errors[0].LeaveReason != protocol.LeaveRemoved {
		t.Fatalf("the join gave member %d and errors %v, expected a refusal as removed", member.MemberID, member.Errors)
	}
}

func advanceWallClocks(c *cluster, offset time.Duration) {
	for _, node := range c.Nodes {
		node.SetClockError(offset)
	}
}

func TestRemovalHoldsAgainstEveryEarlierToken(t *testing.T) {
	for name, applyFault := range map[string]func(*cluster, *client){
		"no fault":           func(*cluster, *client) {},
		"takeover":           func(c *cluster, _ *client) { killOwner(c) },
		"every replica lost": func(c *cluster, _ *client) { killOwnerAndStandbys(c) },
		"room ended": func(c *cluster, host *client) {
			host.Leave()
			c.Loop.RunFor(roster.Retention + 3*time.Minute)
		},
		"log expired, store and owner lost": func(c *cluster, host *client) {
			c.Loop.RunFor(roster.Retention + time.Second)
			host.Publish(microphone)
			c.Loop.RunFor(time.Second)
			c.Database.Restore(memstore.New())
			killOwner(c)
			c.Loop.RunFor(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 4})
			host, members := startHostedRoom(c, 1)
			unusedToken := signToken(t, c, members[0], c.Loop.GetWallTime().ToStandard())
			runCommand(c, host, command{Action: protocol.ActionRemove, MemberID: 2})
			applyFault(c, host)
			checkRemoved(t, c, unusedToken)
			// Neither a missing issue time nor one in the future shows that a token is new.
			checkRemoved(t, c, signToken(t, c, members[0], time.Unix(0, 0)))
			checkRemoved(t, c, signToken(t, c, members[0], time.Unix(1<<40, 0)))
			invited := joinWithToken(c, c.SignToken(members[0].Claims))
			checkRemoved(t, c, unusedToken)
			if invited.HasLeft {
				t.Fatalf("a token issued after the removal got errors %v", invited.Errors)
			}
		})
	}
}

func TestRemovalHoldsAgainstTokenFromIssuerWhoseClockIsAhead(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, _ := startHostedRoom(c, 0)
	token := signToken(t, c, c.NewClient(roomName), c.Loop.GetWallTime().Add(30*time.Second).ToStandard())
	runCommand(c, host, command{Action: protocol.ActionRemove, MemberID: joinWithToken(c, token).MemberID})
	advanceWallClocks(c, room.RemovalLifetime+time.Hour)
	checkRemoved(t, c, token)
}

func TestNewJoinKeepsChangedRightsUntilTheyExpire(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	host, members := startHostedRoom(c, 1)
	token := members[0].Join.Token
	runCommand(c, host, command{Action: protocol.ActionDemote, MemberID: 2, Rights: publishRight})
	reloaded := joinWithToken(c, token)
	if entry := getEntry(reloaded, reloaded); entry.Rights.CanPublish || entry.Publishing != (protocol.Publishing{}) {
		t.Fatalf("after a new join the entry is %+v, expected it to stay demoted", entry)
	}
	advanceWallClocks(c, room.RightsLifetime)
	reloaded = joinWithToken(c, token)
	if !getEntry(reloaded, reloaded).Rights.CanPublish {
		t.Errorf("the member is still demoted after %s", room.RightsLifetime)
	}
	if overrides := c.Database.Apply(roster.NewReadTransaction(roomName)).Entries[3]; len(overrides) > 0 {
		t.Errorf("the store still has the expired key %s", overrides[0].Key)
	}
}
