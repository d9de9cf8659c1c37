package roster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const room = "meeting"

// unreliableStore times out on a share of its transactions, which then commit late or never.
type unreliableStore struct {
	store.Store
	loop         *eventloop.Loop
	database     *memstore.Database
	random       *rand.Rand
	timeoutShare float64
}

func newUnreliableStore(seed uint64) *unreliableStore {
	return &unreliableStore{loop: eventloop.New(1), database: memstore.New(), random: rand.New(rand.NewPCG(seed, 0))}
}

func (s *unreliableStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	if s.random.Float64() >= s.timeoutShare {
		s.loop.RunAfter(time.Millisecond, func() { done(s.database.Apply(transaction), nil) })
		return
	}
	s.loop.RunAfter(10*time.Millisecond, func() { done(store.Result{}, store.ErrUnknownOutcome) })
	if s.random.IntN(4) > 0 {
		s.loop.RunAfter(time.Duration(s.random.IntN(200))*time.Millisecond, func() { s.database.Apply(transaction) })
	}
}

func (s *unreliableStore) claimRoom(t *testing.T) (writer *Writer) {
	t.Helper()
	ReadHeader(s, room, func(header Header, _ error) {
		Claim(s.loop, s, header, Grant{Address: "node", Epoch: header.LastEpoch + 1}, func(claimed *Writer, _ error) { writer = claimed })
	})
	s.loop.RunFor(5 * time.Millisecond)
	if writer == nil {
		t.Fatal("claim failed")
	}
	writer.HandleCommit = func([]Change) {}
	return writer
}

func (s *unreliableStore) readRoster(t *testing.T) Committed {
	t.Helper()
	committed, err := ParseCommitted(s.database.Apply(NewReadTransaction(room)))
	if err != nil {
		t.Fatal(err)
	}
	return committed
}

func newRecord(identity, requestID string) Record {
	return Record{Member: protocol.Member{Identity: identity}, RequestID: requestID}
}

func TestEveryChangeCommitsOnceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		s := newUnreliableStore(seed)
		writer := s.claimRoom(t)
		s.timeoutShare = 0.4
		var announced []protocol.RosterChange
		writer.HandleCommit = func(changes []Change) { announced = append(announced, ToProtocol(changes)...) }
		for step := range 400 {
			identity := fmt.Sprint(s.random.IntN(10))
			switch record := writer.Staged.GetMember(writer.Staged.FindIdentity(identity)); {
			case record == nil || step%5 == 0:
				writer.StageJoin(newRecord(identity, fmt.Sprint(step)))
			case step%2 == 0:
				writer.StageLeave(record.ID, protocol.LeaveRequested)
			default:
				updated := *record
				updated.Publishing.Camera = !updated.Publishing.Camera
				writer.StageUpdate(updated)
			}
			version := writer.Staged.GetVersion()
			writer.RunAfterCommit(func() {
				if header, _ := parseHeader(s.database.Apply(NewReadTransaction(room)).Entries[0]); header.Version < version {
					t.Fatalf("seed %d: version %d was acknowledged at stored version %d", seed, version, header.Version)
				}
			})
			s.loop.RunFor(time.Duration(s.random.IntN(2)) * time.Millisecond)
		}
		s.loop.RunFor(time.Minute)
		committed := s.readRoster(t)
		if committed.Version != writer.Staged.GetVersion() || !slices.Equal(committed.Changes, announced) ||
			!slices.Equal(committed.Members, writer.Staged.ListMembers(Viewer{})) || writer.header.MemberCount != len(committed.Members) {
			t.Fatalf("seed %d: the store has %+v, which differs from the %d announced changes", seed, committed, len(announced))
		}
	}
}

func TestClaimFencesPreviousWriter(t *testing.T) {
	s := newUnreliableStore(1)
	previous := s.claimRoom(t)
	var fencedBy Grant
	previous.HandleFenced = func(owner Grant) { fencedBy = owner }
	staleHeader := previous.header
	s.claimRoom(t)
	previous.StageJoin(newRecord("a", "1"))
	previous.RunAfterCommit(func() { t.Error("a fenced writer acknowledged a join") })
	var claimErr error
	Claim(s.loop, s, staleHeader, Grant{Epoch: 2}, func(_ *Writer, err error) { claimErr = err })
	s.loop.RunFor(time.Second)
	if fencedBy.Epoch != 2 || s.readRoster(t).Version != 0 || !errors.Is(claimErr, ErrConflict) {
		t.Fatalf("fenced by %+v, stale claim %v, roster %+v; expected epoch 2, a conflict and no change", fencedBy, claimErr, s.readRoster(t))
	}
}

func TestLogKeepsIdempotencyKeysForRetention(t *testing.T) {
	s := newUnreliableStore(1)
	writer := s.claimRoom(t)
	writer.StageJoin(newRecord("stays", "1"))
	writer.StageLeave(writer.StageJoin(newRecord("leaves", "1")), protocol.LeaveRequested)
	for _, step := range []struct {
		delay      time.Duration
		expectedID protocol.MemberID
	}{{Retention - time.Minute, 2}, {2 * time.Minute, 0}} {
		s.loop.RunFor(step.delay)
		writer.StageHeader()
		s.loop.RunFor(time.Second)
		writer = s.claimRoom(t)
		_, isComplete := writer.Committed.GetChanges(0)
		if id := writer.Staged.FindRequest("leaves", "1"); id != step.expectedID || isComplete != (id != 0) || writer.Staged.FindRequest("stays", "1") != 1 {
			t.Fatalf("former member has ID %d (log complete: %t), expected %d", id, isComplete, step.expectedID)
		}
	}
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	s := newUnreliableStore(1)
	s.database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: schema.GetHeaderKey(room), Value: []byte(`{"format":5}`)}}})
	if _, err := ParseCommitted(s.database.Apply(NewReadTransaction(room))); err == nil || !strings.Contains(err.Error(), "format version is 5") {
		t.Fatalf("error is %v, expected it to name format version 5", err)
	}
}

func TestReplacementCommitsInOneTransaction(t *testing.T) {
	s := newUnreliableStore(0)
	writer := s.claimRoom(t)
	writer.HandleCommit = func([]Change) {
		if committed := s.readRoster(t); len(committed.Members) != 1 {
			t.Errorf("version %d has members %v, expected 1", committed.Version, committed.Members)
		}
	}
	for index := range 2 * maxBatchSize {
		writer.StageJoin(newRecord("ada", fmt.Sprint(index)))
	}
	s.loop.RunFor(time.Second)
	if actual, expected := s.readRoster(t).Version, writer.Staged.GetVersion(); actual != expected {
		t.Fatalf("committed version is %d, expected %d", actual, expected)
	}
}
