package moderation_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// startForbiddenCommands makes each sender send one lock each protocol.CommandInterval. Its sequence rises by sequenceStep.
func (m *meeting) startForbiddenCommands(senders []*client, sequenceStep uint32) {
	sequence := uint32(1)
	var sendCommands func()
	sendCommands = func() {
		for _, sender := range senders {
			sender.RepeatCommand(sequence, command{Action: protocol.ActionLock})
		}
		sequence += sequenceStep
		m.Loop.RunAfter(protocol.CommandInterval, sendCommands)
	}
	sendCommands()
}

func TestForbiddenCommandsDoNotDelayTheRoster(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		senderCount  int
		sequenceStep uint32
	}{"many senders": {100, 1}, "one result key": {1, 2 * protocol.MaxPendingCommands}} {
		t.Run(name, func(t *testing.T) {
			m := startMeeting(t, 0, testCase.senderCount+2)
			m.StoreReplyJitter = 600 * time.Millisecond
			m.startForbiddenCommands(m.guests[2:], testCase.sequenceStep)
			m.Loop.RunFor(20 * time.Second)
			m.checkRosterIsPrompt()
		})
	}
}

func TestForbiddenCommandsOfAllMembersShareOneLimitOfWrites(t *testing.T) {
	t.Parallel()
	const duration = 10 * time.Second
	const maxCount = 2*protocol.MaxPendingCommands + int(duration/protocol.CommandInterval)
	for _, sequenceStep := range []uint32{0, 1} {
		m := startMeeting(t, 0, 30)
		initialWriteCount := m.WriteCount
		for _, guest := range m.guests {
			m.startForbiddenCommands([]*client{guest}, sequenceStep)
			m.Loop.RunFor(protocol.CommandInterval / 30)
		}
		m.Loop.RunFor(duration - protocol.CommandInterval)
		prefix := schema.GetRemovalPrefix(room)
		read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: prefix, End: prefix + "\xff"}}}
		// The margin is for the servers' periodic writes.
		if keyCount, writeCount := len(m.Database.Apply(read).Entries[0]), m.WriteCount-initialWriteCount; keyCount > maxCount || writeCount > maxCount+20 {
			t.Fatalf("sequenceStep %d: %d keys and %d writes, expected at most %d and %d", sequenceStep, keyCount, writeCount, maxCount, maxCount+20)
		}
		m.checkCommand(m.host, command{Action: protocol.ActionRemove, Identity: m.host.Claims.Identity}, protocol.ErrorBadRequest)
	}
}

func TestRefusalsOfHostsAndOfKeyedRequestsDoNotDelayTheRoster(t *testing.T) {
	t.Parallel()
	const hostCount, absentIdentity, formerIdentity = 60, "absent", "former"
	startCommands := func(action protocol.CommandAction, sources protocol.Publishing) func(*meeting) {
		return func(m *meeting) {
			sequence := uint32(0)
			m.Loop.RunEvery(protocol.CommandInterval, func() {
				sequence++
				for _, host := range m.guests[2:] {
					host.RepeatCommand(sequence, command{Action: action, Identity: absentIdentity, Sources: sources})
				}
			})
		}
	}
	startRequests := func(start func(*gateway.Gateway)) func(*meeting) {
		return func(m *meeting) {
			backend, requestCount := m.Gateways[0], 0
			m.Loop.RunEvery(3*time.Millisecond, func() {
				requestCount++
				backend.Run(func() {
					backend.Gateway.RunWithIdempotencyKey(strconv.Itoa(requestCount), func() { start(backend.Gateway) })
				})
			})
		}
	}
	ignoreError := func(*protocol.Error) {}
	for name, startLoad := range map[string]func(*meeting){
		"a host's admit":  startCommands(protocol.ActionAdmit, protocol.Publishing{}),
		"a host's mute":   startCommands(protocol.ActionMute, microphone),
		"a host's remove": startCommands(protocol.ActionRemove, protocol.Publishing{}),
		"send-data":       startRequests(func(g *gateway.Gateway) { g.SendData(room, absentIdentity, "", "text", ignoreError) }),
		"remove":          startRequests(func(g *gateway.Gateway) { g.RemoveMember(room, formerIdentity, controltest.MapPending(ignoreError)) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMeeting(t, 0, hostCount+2)
			m.leaveRoom(m.joinAs(formerIdentity))
			for _, guest := range m.guests[2:] {
				m.runHostCommands(command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight})
				m.Loop.RunFor(protocol.CommandInterval)
			}
			m.StoreReplyJitter = 600 * time.Millisecond
			startLoad(m)
			m.Loop.RunFor(6 * time.Second)
			m.checkRosterIsPrompt()
		})
	}
}

func TestRoomBoundsTheStoredAnswersOfTheServerAPI(t *testing.T) {
	t.Parallel()
	const maxAnswerCount, requestsPerStep = 4096, 20
	m := startMeeting(t, 0, 0)
	mute := func(g *gateway.Gateway, done func(*protocol.Error)) {
		g.MuteMember(room, "absent", microphone, controltest.MapPending(done))
	}
	backend, counts := m.Gateways[0], map[protocol.ErrorCode]int{}
	for index := range maxAnswerCount + requestsPerStep {
		backend.Run(func() {
			backend.Gateway.RunWithIdempotencyKey(strconv.Itoa(index), func() { mute(backend.Gateway, func(err *protocol.Error) { counts[err.Code]++ }) })
		})
		if index%requestsPerStep == 0 {
			m.Loop.RunFor(500 * time.Millisecond)
		}
	}
	m.Loop.RunFor(time.Second)
	checkEqual(t, "the number of stored answers", maxAnswerCount, counts[protocol.ErrorNotFound])
	checkEqual(t, "the number of limited requests", requestsPerStep, counts[protocol.ErrorRateLimited])
	m.checkCallWithKey(0, "0", mute, protocol.ErrorNotFound)
	m.Loop.RunFor(roster.Retention)
	m.checkCallWithKey(0, "later", mute, protocol.ErrorNotFound)
}

func TestRepetitionWithAKeyKeepsItsNotFoundBeyondTheLimitOfResults(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	mute := func(g *gateway.Gateway, done func(*protocol.Error)) {
		g.MuteMember(room, "late", microphone, controltest.MapPending(done))
	}
	m.checkCallWithKey(0, "first", mute, protocol.ErrorNotFound)
	backend, codes := m.Gateways[0], map[string]protocol.ErrorCode{}
	var keys []string
	for index := range 100 {
		keys = append(keys, strconv.Itoa(index))
	}
	for _, key := range append(keys, "first") {
		backend.Run(func() {
			backend.Gateway.RunWithIdempotencyKey(key, func() { mute(backend.Gateway, func(err *protocol.Error) { codes[key] = err.Code }) })
		})
	}
	m.WaitUntil(time.Second, "every request has an answer", func() bool { return len(codes) == len(keys)+1 })
	checkEqual(t, "the code of the repetition", protocol.ErrorNotFound, codes["first"])
	limitedIndex := slices.IndexFunc(keys, func(key string) bool { return codes[key] == protocol.ErrorRateLimited })
	if limitedIndex < 0 {
		t.Fatalf("codes is %v, expected some %s", codes, protocol.ErrorRateLimited)
	}
	m.joinAs("late")
	m.checkCallWithKey(0, keys[limitedIndex], mute, "")
}

func (m *meeting) checkRosterIsPrompt() {
	joiner, leaver, removed := m.NewClient(room).Start(), m.guests[0], m.guests[1]
	leaver.Leave()
	m.host.SendCommand(command{Action: protocol.ActionRemove, Identity: removed.Claims.Identity})
	// The gateway's read, the transaction in flight and the change's own each take up to StoreReplyJitter.
	m.WaitUntil(4*m.StoreReplyJitter, "the join, leave and removal are confirmed", func() bool {
		return joiner.IsConfirmed() && leaver.HasLeft && removed.HasLeft
	})
}
