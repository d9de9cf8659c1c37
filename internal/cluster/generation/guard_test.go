package generation

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

var testWrite = store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "key"}}}

// testStore fails every transaction while database is nil, and its watches report nothing.
type testStore struct {
	loop     *eventloop.Loop
	random   *rand.Rand
	database *memstore.Database
}

func newTestStore() *testStore {
	return &testStore{loop: eventloop.New(eventloop.Time(time.Hour)), random: rand.New(rand.NewPCG(1, 1)), database: memstore.New()}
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

func (*testStore) Watch(string, func(store.WatchEvent)) (cancel func()) { return func() {} }

// newGuard returns that of a gateway which knows one node. That node never reports.
func (s *testStore) newGuard() *Guard {
	guard := NewGuard(Config{
		Loop: s.loop, Store: s, Seed: s.random.Uint64(), Logger: slog.New(slog.DiscardHandler),
		ListRecords: func() ([]*registry.Node, bool) { return []*registry.Node{{Address: "node", Incarnation: 1}}, true },
	})
	s.loop.RunFor(time.Second)
	return guard
}

func (s *testStore) checkOutcome(t *testing.T, target store.Store, transaction store.Transaction, expected error) {
	t.Helper()
	actual := errors.New("no result")
	target.Execute(transaction, func(_ store.Result, err error) { actual = err })
	if s.loop.RunFor(time.Second); !errors.Is(actual, expected) {
		t.Fatalf("%+v: expected error %v, actual %v", transaction, expected, actual)
	}
}

func (s *testStore) checkWriteIsAbsent(t *testing.T) {
	t.Helper()
	if result := s.database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: "key"}}}); len(result.Entries[0]) > 0 {
		t.Error("the write has reached the store")
	}
}

func (s *testStore) retireNode(guard *Guard) {
	registry.Retire(guard.GetUnguarded(), registry.Process{Address: "node", Incarnation: 1}, func(error) {})
	s.loop.RunFor(time.Second)
}

func TestWriteAfterAnOutageDoesNotReachALostStore(t *testing.T) {
	s := newTestStore()
	guard := s.newGuard()
	s.checkOutcome(t, guard, testWrite, nil)
	s.database = nil
	s.checkOutcome(t, guard, testWrite, store.ErrUnknownOutcome)
	s.database = memstore.New()
	s.checkOutcome(t, guard, testWrite, ErrPending)
	s.checkWriteIsAbsent(t)
}

func TestReadNoticesAGenerationThatHasRaisedTheRevision(t *testing.T) {
	s := newTestStore()
	reader, writer, image := s.newGuard(), s.newGuard(), s.database.Clone()
	s.checkOutcome(t, writer, testWrite, nil)
	s.checkOutcome(t, reader, store.Transaction{}, nil)
	s.database = image
	s.checkOutcome(t, writer, store.Transaction{}, ErrPending)
	s.checkOutcome(t, reader, store.Transaction{}, ErrPending)
}

func TestNewProcessLearnsOfTheWaitFromTheStore(t *testing.T) {
	s := newTestStore()
	informed := s.newGuard()
	informed.ReportLoss()
	s.loop.RunFor(time.Hour)
	s.checkOutcome(t, s.newGuard(), testWrite, ErrPending)
	s.retireNode(informed)
	s.checkOutcome(t, s.newGuard(), testWrite, nil)
}

func TestReportDoesNotCommitAfterTheGenerationHasOpened(t *testing.T) {
	s := newTestStore()
	guard := s.newGuard()
	guard.ReportLoss()
	s.loop.RunFor(time.Second)
	target := guard.wait.target
	s.retireNode(guard)
	s.checkOutcome(t, target, testWrite, nil)
	s.checkWriteIsAbsent(t)
}

func TestLossDuringTheWaitAwaitsTheNodesAgain(t *testing.T) {
	s := newTestStore()
	guard := s.newGuard()
	for range 2 {
		s.database = memstore.New()
		s.checkOutcome(t, guard, store.Transaction{}, ErrPending)
	}
	if record := guard.GetRecord(); len(record.Ancestors) != 2 || !record.IsWaiting {
		t.Fatalf("the record is %+v, expected a waiting one with 2 ancestors", record)
	}
	s.retireNode(guard)
	s.checkOutcome(t, guard, testWrite, nil)
}
