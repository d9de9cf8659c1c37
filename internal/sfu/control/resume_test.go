package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func sendResume(c *cluster, token string, attempt uint32, member *client) *controltest.Socket {
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
		ResumeToken: token, Attempt: attempt, RosterVersion: member.RosterVersion, SessionID: member.GetSessionID(),
	}})
	return socket
}

// listAnswers describes each Joined and Error that socket has received.
func listAnswers(socket *controltest.Socket) (answers []string) {
	for _, message := range socket.Received {
		switch joined := message.Joined; {
		case message.Error != nil:
			answers = append(answers, string(message.Error.Code))
		case joined == nil:
		case joined.IsProvisional:
			answers = append(answers, "provisional")
		case joined.IsConfirmation:
			answers = append(answers, "confirmation")
		default:
			answers = append(answers, "joined")
		}
	}
	return answers
}

func checkAnswers(t *testing.T, socket *controltest.Socket, expected ...string) {
	t.Helper()
	if actual := listAnswers(socket); !slices.Equal(actual, expected) {
		t.Fatalf("the answers are %v, expected %v", actual, expected)
	}
}

func restartAllNodes(c *cluster) {
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(3 * time.Second)
}

func takeOffline(c *cluster, member *client) {
	member.IsOffline = true
	member.Disconnect()
	c.Loop.RunFor(50 * time.Millisecond)
}

func TestResumeIsProvisionalOnlyAfter200MillisecondsWithoutACommit(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 2)[0]
	member.IsSignallingBlocked = true
	prompt := sendResume(c, member.ResumeToken, 5, member)
	c.Loop.RunFor(100 * time.Millisecond)
	checkAnswers(t, prompt, "joined")

	c.IsStoreDown = true
	delayed := sendResume(c, member.ResumeToken, 6, member)
	c.Loop.RunFor(190 * time.Millisecond)
	checkAnswers(t, delayed)
	c.Loop.RunFor(2 * time.Second)
	checkAnswers(t, delayed, "provisional")
	if !delayed.LatestHeartbeat.IsStoreDown {
		t.Fatalf("the heartbeat is %+v, expected IsStoreDown", delayed.LatestHeartbeat)
	}
	c.IsStoreDown = false
	c.Loop.RunFor(2 * time.Second)
	checkAnswers(t, delayed, "provisional", "confirmation")
	if delayed.LatestHeartbeat.IsStoreDown {
		t.Fatal("the heartbeat has IsStoreDown after the outage")
	}
}

func TestProvisionalMemberGetsANewSessionWithoutWaitingForTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 2)[0]
	member.IsSignallingBlocked, c.IsStoreDown = true, true
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
		ResumeToken: member.ResumeToken, Attempt: 5, RosterVersion: member.RosterVersion, SessionID: member.GetSessionID(), IsMediaSilent: true,
	}})
	c.WaitUntil(30*time.Millisecond, "the resume is answered", func() bool { return len(socket.Received) > 0 })
	socket.Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: member.GetSessionID()}})
	c.WaitUntil(30*time.Millisecond, "a new session is offered", func() bool {
		return slices.ContainsFunc(socket.Received, func(message protocol.ServerMessage) bool {
			return message.Offer != nil && message.Offer.SessionID > member.GetSessionID()
		})
	})
	checkAnswers(t, socket, "provisional")
}

func TestProvisionalResumeOfARemovedMemberEndsWithLeft(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 3)[0]
	owner, _ := c.GetRoles(room)
	standbys := c.ListStandbys(room)
	owner.SetBlockedPeers(standbys...)
	member.Leave()
	c.WaitUntil(time.Second, "the leave is acknowledged", func() bool { return member.HasLeft })
	c.IsStoreDown = true
	killWithUnsentReplication(owner, standbys)
	c.Loop.RunFor(time.Second)
	socket := sendResume(c, member.ResumeToken, 5, member)
	c.Loop.RunFor(2 * time.Second)
	c.IsStoreDown = false
	c.Loop.RunFor(time.Second)
	checkAnswers(t, socket, "provisional", string(protocol.ErrorLeft))
}

func TestConfirmedAttemptAndVoidTokenOutlastAllHolders(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 2)[0]
	firstToken := member.ResumeToken
	member.Disconnect()
	c.Loop.RunFor(2 * time.Second)
	takeOffline(c, member)
	restartAllNodes(c)
	for _, test := range []struct {
		token    string
		attempt  uint32
		expected string
	}{{member.ResumeToken, 1, "stale-attempt"}, {firstToken, 1000, "stale-attempt"}, {member.ResumeToken, 3, "confirmation"}} {
		socket := sendResume(c, test.token, test.attempt, member)
		c.Loop.RunFor(time.Second)
		if answers := listAnswers(socket); len(answers) == 0 || answers[len(answers)-1] != test.expected {
			t.Fatalf("attempt %d got %v, expected %s", test.attempt, answers, test.expected)
		}
	}
}

func TestTokenStaysValidUntilItsSuccessorIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, applied := range map[string]*protocol.Applied{"no Applied": nil, "Applied without IsConfirmed": {RosterVersion: 2}} {
		c := controltest.New(t, controltest.Options{})
		member := c.StartRoom(room, 2)[0]
		member.IsSignallingBlocked = true
		for attempt := uint32(2); attempt < 5; attempt++ {
			socket := sendResume(c, member.ResumeToken, attempt, member)
			if c.Loop.RunFor(time.Second); !slices.Equal(listAnswers(socket), []string{"joined"}) {
				t.Fatalf("%s: attempt %d got %v, expected joined", name, attempt, listAnswers(socket))
			}
			if applied != nil {
				socket.Send(protocol.ClientMessage{Applied: applied})
			}
			c.Loop.RunFor(time.Second)
		}
	}
}

// The standbys miss the voiding, so the new owner accepts the first token until it has loaded the roster.
func TestVoidTokenAtAnOutdatedStandbyGainsNothingAndLocksNobodyOut(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 2)[0]
	firstToken := member.ResumeToken
	owner, _ := c.GetRoles(room)
	standbys := c.ListStandbys(room)
	member.IsSignallingBlocked = true
	own := sendResume(c, firstToken, 2, member)
	c.Loop.RunFor(50 * time.Millisecond)
	secondToken := own.Received[0].Joined.ResumeToken
	owner.SetBlockedPeers(standbys...)
	own.Send(protocol.ClientMessage{Applied: &protocol.Applied{RosterVersion: member.RosterVersion, IsConfirmed: true}})
	own.Send(protocol.ClientMessage{Update: &protocol.Update{Sequence: 1}})
	c.Loop.RunFor(50 * time.Millisecond)
	own.Close()
	c.IsStoreDown = true
	killWithUnsentReplication(owner, standbys)
	c.Loop.RunFor(time.Second)

	other := sendResume(c, firstToken, 1000, member)
	c.Loop.RunFor(2 * time.Second)
	checkAnswers(t, other, "provisional")
	other.Send(protocol.ClientMessage{Applied: &protocol.Applied{IsConfirmed: true}})
	c.IsStoreDown = false
	c.Loop.RunFor(time.Second)
	checkAnswers(t, other, "provisional", "stale-attempt")
	repeated := sendResume(c, other.Received[0].Joined.ResumeToken, 1001, member)
	c.Loop.RunFor(time.Second)
	checkAnswers(t, repeated, "stale-attempt")
	own = sendResume(c, secondToken, 3, member)
	if c.Loop.RunFor(time.Second); !slices.ContainsFunc(own.Received, isConfirmedJoined) {
		t.Fatalf("the member's own resume got %v, expected a confirmation", listAnswers(own))
	}
}

func TestResumesShareTransactionsAndLeaveNoKeys(t *testing.T) {
	t.Parallel()
	const memberCount = 300
	c := controltest.New(t, controltest.Options{MaxParticipants: 2 * memberCount})
	var clients []*client
	for range memberCount {
		clients = append(clients, startClientAt(c, c.Gateways[0], false, true))
	}
	checkAllAttached(t, c, 2*time.Second, clients)
	readKeys := func() []store.Entry {
		read := schema.NewPrefixOperation(store.Get, schema.GetRosterPrefix(room)+"attempts/")
		return c.Database.Apply(store.Transaction{Then: []store.Operation{read}}).Entries[0]
	}
	c.Gateways[0].Kill()
	c.Loop.RunFor(5 * time.Second)
	revisions := map[int64]bool{}
	for _, entry := range readKeys() {
		revisions[entry.Revision] = true
	}
	if slices.ContainsFunc(clients, func(member *client) bool { return !member.IsConfirmed() }) || len(readKeys()) != memberCount || len(revisions) > 6 {
		t.Fatalf("%d keys in %d transactions, expected %d confirmed members in at most 6", len(readKeys()), len(revisions), memberCount)
	}
	for _, member := range clients[1:] {
		member.Leave()
	}
	c.Loop.RunFor(time.Second)
	clients[0].Publish(protocol.Publishing{})
	if c.Loop.RunFor(time.Second); len(readKeys()) != 1 {
		t.Fatalf("%d keys remain, expected 1", len(readKeys()))
	}
}

func TestNodePacesTheResumesOfManyRooms(t *testing.T) {
	t.Parallel()
	const roomCount, limit = 200, 32
	c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: 100 * roomCount})
	var clients []*client
	for index := range roomCount {
		member := c.NewClient(fmt.Sprint("room-", index))
		member.Join.IsSignallingOnly = true
		clients = append(clients, member.Start())
	}
	checkAllAttached(t, c, 2*time.Second, clients)
	confirmedCounts := map[int64]int{}
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if envelope.Attached != nil && !envelope.Attached.Joined.IsProvisional {
			confirmedCounts[int64(c.Loop.Now())]++
		}
	}
	moveToGateway(c, clients, c.Gateways[0])
	totalCount := 0
	for _, count := range confirmedCounts {
		if totalCount += count; count > limit {
			t.Fatalf("%d rooms committed at once, expected at most %d", count, limit)
		}
	}
	if totalCount != roomCount {
		t.Fatalf("%d resumes are confirmed, expected %d", totalCount, roomCount)
	}
}
