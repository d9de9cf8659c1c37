package restoration

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

var testWrite = store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "key"}}}

// testStore fails every transaction while database is nil.
type testStore struct {
	store.Store
	loop     *eventloop.Loop
	database *memstore.Database
}

func (s *testStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.loop.RunAfter(time.Millisecond, func() {
		if s.database == nil {
			done(store.Result{}, store.ErrUnknownOutcome)
			return
		}
		done(s.database.Apply(transaction), nil)
	})
}

func (s *testStore) newGuard() *Guard {
	return NewGuard(Config{
		Loop: s.loop, Store: s, Logger: slog.New(slog.DiscardHandler),
		ListNodes: func() []string { return nil }, HandleLoss: func() {}, HasUnwrittenCopies: func() bool { return false },
	})
}

func expectOutcome(t *testing.T, guard *Guard, transaction store.Transaction, expected error) {
	t.Helper()
	actual := errors.New("no result")
	guard.Execute(transaction, func(_ store.Result, err error) { actual = err })
	guard.config.Loop.RunFor(time.Second)
	if !errors.Is(actual, expected) {
		t.Fatalf("%+v: expected error %v, actual %v", transaction, expected, actual)
	}
}

func TestWriteAfterAnOutageDoesNotReachALostStore(t *testing.T) {
	s := &testStore{loop: eventloop.New(1), database: memstore.New()}
	guard := s.newGuard()
	expectOutcome(t, guard, testWrite, nil)
	s.database = nil
	expectOutcome(t, guard, testWrite, store.ErrUnknownOutcome)
	s.database = memstore.New()
	expectOutcome(t, guard, testWrite, ErrPending)
	result := s.database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: "key"}}})
	if len(result.Entries[0]) > 0 {
		t.Error("the write has reached the lost store")
	}
}

func TestReadNoticesARestorationThatHasRaisedTheRevision(t *testing.T) {
	s := &testStore{loop: eventloop.New(1), database: memstore.New()}
	s.database.Apply(store.Transaction{Then: []store.Operation{newLossCountPut(3)}})
	reader, writer, image := s.newGuard(), s.newGuard(), s.database.Clone()
	expectOutcome(t, writer, testWrite, nil)
	expectOutcome(t, reader, newProbe(), nil)
	s.database = image
	expectOutcome(t, writer, newProbe(), ErrPending)
	writer.GetUnguarded().Execute(testWrite, func(store.Result, error) {})
	s.loop.RunFor(time.Second)
	expectOutcome(t, reader, newProbe(), ErrPending)
}

func TestNewProcessLearnsOfARestorationFromTheStore(t *testing.T) {
	s := &testStore{loop: eventloop.New(1), database: memstore.New()}
	informed := s.newGuard()
	informed.ReportLoss()
	for _, expected := range []error{ErrPending, nil} {
		s.loop.RunFor(time.Second)
		started := s.newGuard()
		started.probeRevision()
		expectOutcome(t, started, newProbe(), expected)
		informed.FinishRestoration(func() {})
	}
}
