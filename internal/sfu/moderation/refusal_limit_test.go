package moderation_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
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
			joiner, leaver, removed := m.NewClient(room).Start(), m.guests[0], m.guests[1]
			leaver.Leave()
			m.host.SendCommand(command{Action: protocol.ActionRemove, Identity: removed.Claims.Identity})
			// The gateway's read, the transaction in flight and the change's own each take up to StoreReplyJitter.
			m.WaitUntil(4*m.StoreReplyJitter, "the join, leave and removal are confirmed", func() bool {
				return joiner.IsConfirmed() && leaver.HasLeft && removed.HasLeft
			})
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
