package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// loopStore answers on the next pass of its loop.
type loopStore struct {
	*memstore.Database
	loop   *eventloop.Loop
	isDown bool
}

func (s *loopStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.loop.RunAfter(time.Millisecond, func() {
		if s.isDown {
			done(store.Result{}, store.ErrUnknownOutcome)
			return
		}
		done(s.Apply(transaction), nil)
	})
}

func TestOnlyTheStoreProvesARetirement(t *testing.T) {
	process := Process{"a", 1}
	for name, test := range map[string]struct {
		record   *Node
		expected bool
	}{
		"active":          {&Node{Address: "a", Incarnation: 1}, false},
		"inactive":        {&Node{Address: "a", Incarnation: 1, State: StateInactive}, false},
		"retired":         {&Node{Address: "a", Incarnation: 1, State: StateRetired}, true},
		"another process": {&Node{Address: "a", Incarnation: 2}, true},
		"deleted record":  {nil, true},
	} {
		source := &loopStore{Database: memstore.New(), loop: eventloop.New(1), isDown: true}
		if test.record != nil {
			source.Apply(store.Transaction{Then: test.record.listPuts()})
		}
		var reported []Process
		retirements := NewRetirements(source.loop, source, func(retired Process) { reported = append(reported, retired) })
		retirements.Track(process)
		if source.loop.RunFor(time.Minute); retirements.IsRetired(process) {
			t.Errorf("%s: IsRetired is true while the store is down", name)
		}
		source.isDown = false
		source.loop.RunFor(2 * time.Second)
		if actual := retirements.IsRetired(process); actual != test.expected || slices.Equal(reported, []Process{process}) != test.expected {
			t.Errorf("%s: IsRetired is %t with callbacks %v, expected %t", name, actual, reported, test.expected)
		}
	}
}

func TestAnnouncedExitIsStoredAfterAnOutage(t *testing.T) {
	source := &loopStore{Database: memstore.New(), loop: eventloop.New(1), isDown: true}
	source.Apply(store.Transaction{Then: Node{Address: "a", Incarnation: 1}.listPuts()})
	retirements := NewRetirements(source.loop, source, func(Process) {})
	if retirements.RecordExit(Process{"a", 1}); !retirements.IsRetired(Process{"a", 1}) {
		t.Error("IsRetired is false after RecordExit")
	}
	source.loop.RunFor(time.Hour)
	source.isDown = false
	source.loop.RunFor(time.Second)
	var actual State
	ReadNode(source, "a", func(node *Node, _ error) { actual = node.State })
	if source.loop.RunFor(time.Second); actual != StateRetired {
		t.Errorf("the stored state is %q, expected %q", actual, StateRetired)
	}
}
