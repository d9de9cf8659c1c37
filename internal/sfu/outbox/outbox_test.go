package outbox_test

import (
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

// testOwner is the owner of one room, whose receiver answers with failure.
type testOwner struct {
	outbox.Outbox
	writer          *roster.Writer
	attempts        []outbox.Event
	counters        outbox.Counters
	failure         error
	attemptDuration time.Duration
}

func newStore() memstore.Client {
	return memstore.Client{Database: memstore.New(), Loop: eventloop.New(eventloop.Time(time.Hour))}
}

func claimRoom(target memstore.Client, failure error) *testOwner {
	o, loop := &testOwner{failure: failure}, target.Loop
	roster.ReadHeader(target, "room", func(header roster.Header, _ error) {
		grant := roster.Grant{Address: "node", Epoch: header.LastEpoch + 1}
		roster.Claim(loop, target, header, grant, func(writer *roster.Writer, _ error) { o.writer = writer })
	})
	loop.RunFor(10 * time.Millisecond)
	o.writer.HandleCommit = o.AddChanges
	o.Open(outbox.Config{
		Loop: loop, Logger: slog.New(slog.DiscardHandler), Room: "room", Counters: &o.counters,
		GetRunningTime: func() eventloop.RunningTime { return eventloop.RunningTime(loop.Now()) },
		GetGeneration:  func() string { return "1" },
		GetCall:        func(*roster.Record) *calls.Call { return nil },
		PostEvent: func(event outbox.Event, done func(bool, error)) {
			o.attempts = append(o.attempts, event)
			loop.RunAfter(o.attemptDuration, func() { done(true, o.failure) })
		},
	}, o.writer)
	return o
}

func (o *testOwner) stageJoin() protocol.MemberID {
	return o.writer.StageJoin(roster.Record{Member: protocol.Member{Identity: "alice"}, RequestID: "join"})
}

func TestNextOwnerDeliversTheWaitingEventsInOrderWithTheSameID(t *testing.T) {
	target := newStore()
	first := claimRoom(target, errors.New("status 503"))
	first.writer.StageLeave(first.stageJoin(), protocol.LeaveRequested)
	target.Loop.RunFor(time.Second)
	first.Close()
	second := claimRoom(target, nil)
	target.Loop.RunFor(time.Second)
	var actual []outbox.EventKind
	for _, event := range second.attempts {
		actual = append(actual, event.Kind)
	}
	expected := []outbox.EventKind{
		outbox.EventRoomStarted, outbox.EventMemberJoined, outbox.EventMemberLeft, outbox.EventRoomEnded,
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("expected %v, actual %v", expected, actual)
	}
	for _, attempt := range first.attempts {
		if attempt.ID != second.attempts[0].ID {
			t.Errorf("the first owner attempted %+v, expected only the ID %s", attempt, second.attempts[0].ID)
		}
	}
}

func TestNextOwnerRepeatsNoEventWhoseDeliveryIsStored(t *testing.T) {
	target := newStore()
	first := claimRoom(target, nil)
	first.stageJoin()
	target.Loop.RunFor(10 * time.Second)
	first.Close()
	if second := claimRoom(target, nil); first.counters.Delivered != 2 || !second.IsEmpty() {
		t.Errorf("expected 2 deliveries and an empty outbox, actual %d and IsEmpty %t", first.counters.Delivered,
			second.IsEmpty())
	}
}

func TestEventsAreDroppedOnlyAfterTheRetryPeriod(t *testing.T) {
	target := newStore()
	owner := claimRoom(target, errors.New("status 503"))
	owner.stageJoin()
	target.Loop.RunFor(time.Hour)
	if owner.counters.Dropped != 0 {
		t.Errorf("within an hour: expected no dropped event, actual %d", owner.counters.Dropped)
	}
	target.Loop.RunFor(time.Minute)
	if owner.counters.Dropped != 2 {
		t.Errorf("after 61 minutes: expected 2 dropped events, actual %d", owner.counters.Dropped)
	}
}

func TestEventBehindABacklogIsRetried(t *testing.T) {
	target := newStore()
	owner := claimRoom(target, nil)
	// The receiver takes 2 minutes for each of 101 events, and fails twice for the last two.
	owner.attemptDuration = 2 * time.Minute
	for index := range 100 {
		owner.writer.StageJoin(roster.Record{Member: protocol.Member{Identity: strconv.Itoa(index)}, RequestID: "join"})
	}
	target.Loop.RunFor(199 * time.Minute)
	owner.failure = errors.New("status 503")
	target.Loop.RunFor(4 * time.Minute)
	owner.failure = nil
	target.Loop.RunFor(10 * time.Minute)
	if expected := (outbox.Counters{Delivered: 101}); owner.counters != expected || len(owner.attempts) != 103 {
		t.Errorf("expected %+v after 103 attempts, actual %+v after %d", expected, owner.counters, len(owner.attempts))
	}
}

func TestProgressIsStoredWhileABacklogIsDelivered(t *testing.T) {
	target := newStore()
	first := claimRoom(target, nil)
	first.attemptDuration = time.Second
	for index := range 100 {
		first.writer.StageJoin(roster.Record{Member: protocol.Member{Identity: strconv.Itoa(index)}, RequestID: "join"})
	}
	target.Loop.RunFor(time.Minute)
	first.Close()
	second := claimRoom(target, nil)
	target.Loop.RunFor(time.Second)
	if repeatCount := len(first.attempts) + len(second.attempts) - 101; repeatCount < 0 || repeatCount > 7 {
		t.Errorf("the next owner repeats %d events, expected those of at most 5 s and the one in flight", repeatCount)
	}
}
