package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestNewStoreRefusesATokenFromBeforeItsCreation(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	token := c.SignToken(protocol.AccessClaims{Room: room, Identity: "ada"})
	c.Loop.RunFor(time.Second)
	restartWithStore(c, memstore.New())
	c.Loop.RunFor(2 * time.Second)
	checkTokenIsRefused(t, c, token, protocol.ErrorTokenExpired)
	c.WaitUntil(time.Second, "a join with a new token commits", c.NewClient(room).Start().IsAttached)
}

func TestNewStoreAcceptsEachTokenThatMayFollowItsCreation(t *testing.T) {
	record := generation.Record{IsInitial: true, MinIssueMillis: 5400}
	for issueMillis, isExpected := range map[int64]bool{0: true, 4000: false, 5000: true, 5399: false, 5400: true} {
		if refusal := record.CheckToken(protocol.TokenPeriod{IssueMillis: issueMillis}); (refusal == nil) != isExpected {
			t.Errorf("issueMillis %d has the refusal %v, expected its acceptance to be %t", issueMillis, refusal, isExpected)
		}
	}
}

func TestResumeAfterARestoreNeedsTheOperatorsConsent(t *testing.T) {
	t.Parallel()
	for _, acceptsTokens := range []bool{false, true} {
		t.Run(fmt.Sprint(acceptsTokens), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			member := c.StartRoom(room, 1)[0]
			restartWithStore(c, saveBackup(t, c))
			c.Loop.RunFor(time.Second)
			newcomer := c.NewClient(room).Start()
			c.Loop.RunFor(8 * time.Second)
			if member.IsAttached() || member.GetMediaNode() != nil || member.Errors[len(member.Errors)-1].Code != protocol.ErrorTokenExpired {
				t.Fatalf("the backup's member has the errors %v, expected token-expired and neither signalling nor media", member.Errors)
			}
			newcomer.Disconnect()
			c.WaitUntil(time.Second, "the member with a later token resumes", newcomer.IsConfirmed)
			if acceptsTokens {
				c.AcceptEarlierTokens()
				c.WaitUntil(2*time.Second, "the backup's member resumes", member.IsConfirmed)
			} else {
				c.WaitUntil(10*time.Second, "the refusal is final", func() bool { return member.Errors[len(member.Errors)-1].RetryAfterMillis == 0 })
				c.WaitUntil(20*time.Second, "the backup's member times out", func() bool { return member.HasLeft })
			}
		})
	}
}

// The owner has not noticed the outage, so it stages the join.
func TestJoinThatIsStagedBeforeALossIsCheckedAtItsCommit(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)
	token := c.SignToken(protocol.AccessClaims{Room: room, Identity: "ada"})
	c.IsStoreDown = true
	c.Loop.RunAfter(500*time.Millisecond, func() {
		c.Database.Restore(memstore.New())
		c.IsStoreDown = false
	})
	checkTokenIsRefused(t, c, token, protocol.ErrorTokenExpired)
	checkTokenIsRefused(t, c, token, protocol.ErrorTokenExpired)
	if stored := c.ReadRoster(room); len(stored.Members) != 2 {
		t.Fatalf("the roster is %+v, expected the staged join to have committed", stored)
	}
	c.WaitUntil(time.Minute, "the entry without a connection times out", func() bool { return len(c.ReadRoster(room).Members) == 1 })
}

func TestResumeThatARestoreRefusesStaysRefusedAfterAFault(t *testing.T) {
	for name, applyFault := range map[string]func(*cluster){
		"store loss":           func(c *cluster) { loseStore(c, memstore.New()) },
		"store and owner loss": loseStoreWithOwner,
		"owner pause":          func(c *cluster) { c.ListOwners(room)[0].SetPaused(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			member := c.StartRoom(room, 1)[0]
			restartWithStore(c, saveBackup(t, c))
			c.Loop.RunFor(time.Second)
			newcomer := c.NewClient(room).Start()
			c.Loop.RunFor(4 * time.Second)
			applyFault(c)
			for range 1500 {
				if c.Loop.RunFor(10 * time.Millisecond); member.IsAttached() {
					t.Fatal("the backup's member has resumed")
				}
			}
			newcomer.Disconnect()
			c.WaitUntil(2*time.Second, "the member with a later token resumes", newcomer.IsConfirmed)
		})
	}
}

func TestSectionServesNoResumeThatARestoreRefuses(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5, SectionSize: 2})
	var members []*client
	for range 5 {
		members = append(members, c.NewClient(room).Start())
		c.Loop.RunFor(time.Second)
	}
	restartWithStore(c, saveBackup(t, c))
	c.Loop.RunFor(time.Second)
	c.NewClient(room).Start()
	c.Loop.RunFor(5 * time.Second)
	c.ListOwners(room)[0].SetBlockedPeers(c.Gateways[0])
	var sockets []*controltest.Socket
	for _, member := range members {
		socket := c.Dial(c.Gateways[0])
		socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: member.ResumeToken, Attempt: 1000, IsMediaSilent: true}})
		sockets = append(sockets, socket)
	}
	c.Loop.RunFor(6 * time.Second)
	for _, socket := range sockets {
		if answer := socket.Received[0]; answer.Error == nil {
			t.Errorf("a resume got %s, expected an error", answer.Encode())
		}
	}
}

func TestRefusalOfARestoreOutlastsTheStoreAndTheRoomsNodes(t *testing.T) {
	t.Parallel()
	for _, acceptsTokens := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsTokens ", acceptsTokens), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 3})
			member := c.StartRoom(room, 1)[0]
			restartWithStore(c, saveBackup(t, c))
			c.Loop.RunFor(time.Second)
			newcomer := c.NewClient(room).Start()
			if c.Loop.RunFor(4 * time.Second); acceptsTokens {
				c.AcceptEarlierTokens()
				c.WaitUntil(2*time.Second, "the backup's member resumes", member.IsConfirmed)
			}
			loseStore(c, memstore.New())
			c.Loop.RunFor(5 * time.Second)
			for _, node := range c.Nodes {
				node.Kill()
			}
			for _, node := range c.Nodes {
				node.Restart()
			}
			c.Loop.RunFor(10 * time.Second)
			if !newcomer.IsConfirmed() || member.IsAttached() != acceptsTokens {
				t.Errorf("the newcomer is confirmed: %t, and the backup's member is attached: %t; expected true and %t",
					newcomer.IsConfirmed(), member.IsAttached(), acceptsTokens)
			}
		})
	}
}
