package generation

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

func readInto(tracker *Tracker, observed Observation) {
	tracker.HandleRead(tracker.ListWitnesses(), observed)
}

// newOpenTracker returns a Tracker that has seen the open generation "b", which follows "a", at revision 10.
func newOpenTracker() *Tracker {
	tracker := &Tracker{}
	readInto(tracker, Observation{Record: Record{ID: "b", Ancestors: []string{"a"}}, Revision: 10})
	return tracker
}

func TestTrackerPlansARecoveryForEachLoss(t *testing.T) {
	open := Record{ID: "b", Ancestors: []string{"a"}}
	for name, test := range map[string]struct {
		heard    wire.GenerationWitness
		observed Observation
		// expected is the planned ID followed by its sorted ancestors, or nil.
		expected []string
	}{
		"same state":         {observed: Observation{Record: open, Revision: 10}},
		"successor":          {observed: Observation{Record: Record{ID: "c", Ancestors: []string{"b", "a"}}, Revision: 2}},
		"outdated witness":   {wire.GenerationWitness{ID: "a", Revision: 99, IsLost: true}, Observation{Record: open, Revision: 10}, nil},
		"empty store":        {observed: Observation{Revision: 99}, expected: []string{"new", "a", "b"}},
		"lower revision":     {observed: Observation{Record: open, Revision: 9}, expected: []string{"new", "a", "b"}},
		"other store ID":     {observed: Observation{Record: open, StoreID: 1, Revision: 99}, expected: []string{"new", "a", "b"}},
		"earlier generation": {observed: Observation{Record: Record{ID: "a"}, Revision: 99}, expected: []string{"new", "a", "b"}},
		"earlier wait":       {observed: Observation{Record: Record{ID: "a", IsWaiting: true}, Revision: 99}, expected: []string{"new", "a", "b"}},
		"first installation": {observed: Observation{Record: Record{ID: "x"}, Revision: 99}, expected: []string{"new", "a", "b", "x"}},
		"unrelated wait":     {observed: Observation{Record: Record{ID: "x", IsWaiting: true}, Revision: 99}, expected: []string{"x", "a", "b"}},
		"witness is ahead":   {wire.GenerationWitness{ID: "b", Revision: 11}, Observation{Record: open, Revision: 10}, []string{"new", "a", "b"}},
		"witness saw a loss": {wire.GenerationWitness{ID: "b", IsLost: true}, Observation{Record: open, Revision: 99}, []string{"new", "a", "b"}},
		"lost successor":     {wire.GenerationWitness{ID: "c"}, Observation{Record: open, Revision: 99}, []string{"new", "a", "b", "c"}},
	} {
		tracker := newOpenTracker()
		tracker.MergeWitness(test.heard)
		readInto(tracker, test.observed)
		var actual []string
		next, isNeeded := tracker.PlanRecovery(test.observed, func() string { return "new" })
		if isNeeded {
			actual = append([]string{next.ID}, slices.Sorted(slices.Values(next.Ancestors))...)
		}
		if !slices.Equal(actual, test.expected) || tracker.IsOpen() == isNeeded || next.IsWaiting != isNeeded {
			t.Errorf("%s: the plan is %q and IsOpen is %t, expected %q", name, actual, tracker.IsOpen(), test.expected)
		}
		if !isNeeded {
			continue
		}
		for _, next.IsWaiting = range []bool{true, false} {
			readInto(tracker, Observation{Record: next, StoreID: test.observed.StoreID, Revision: 100})
			if !tracker.IsCurrent() || tracker.IsOpen() == next.IsWaiting {
				t.Errorf("%s: IsCurrent is %t and IsOpen is %t after %+v", name, tracker.IsCurrent(), tracker.IsOpen(), next)
			}
		}
	}
}

func TestLossOutlastsARisingRevision(t *testing.T) {
	tracker := newOpenTracker()
	tracker.HandleWrite(tracker.GetWitness(), 0, 10, true)
	if readInto(tracker, Observation{Record: tracker.GetRecord(), Revision: 99}); tracker.IsOpen() {
		t.Error("IsOpen is true after a write has repeated revision 10")
	}
}

func TestLateResultIsNoLoss(t *testing.T) {
	tracker := &Tracker{}
	waiting := Record{ID: "b", Ancestors: []string{"a"}, IsWaiting: true, entry: store.Entry{Revision: 2}}
	opened := Record{ID: "b", Ancestors: []string{"a"}, entry: store.Entry{Revision: 5}}
	readInto(tracker, Observation{Record: Record{ID: "a"}, Revision: 50})
	expected := tracker.ListWitnesses()
	readInto(tracker, Observation{Record: opened, Revision: 5})
	tracker.HandleRead(expected, Observation{Record: Record{ID: "a"}, Revision: 51})
	tracker.HandleRead(expected, Observation{Record: waiting, Revision: 2})
	tracker.HandleWrite(expected[0], 0, 52, true)
	if readInto(tracker, Observation{Record: opened, Revision: 5}); !tracker.IsOpen() || tracker.GetWitness().Revision != 5 {
		t.Errorf("the witness is %+v and IsOpen is %t, expected an open generation at revision 5", tracker.GetWitness(), tracker.IsOpen())
	}
}

func TestWitnessThatArrivesDuringAReadNeedsAnotherRead(t *testing.T) {
	tracker := newOpenTracker()
	expected := tracker.ListWitnesses()
	tracker.MergeWitness(wire.GenerationWitness{ID: "c", Revision: 11})
	tracker.HandleRead(expected, Observation{Record: tracker.GetRecord(), Revision: 10})
	if tracker.IsOpen() || tracker.IsRecovering() {
		t.Errorf("IsOpen is %t and IsRecovering is %t, expected neither", tracker.IsOpen(), tracker.IsRecovering())
	}
}

func TestCheckTokenComparesTheIssueTime(t *testing.T) {
	for _, test := range []struct {
		minIssueMillis, issueMillis int64
		isRefused                   bool
	}{{0, 0, false}, {5, 0, true}, {5, 4, true}, {5, 5, false}} {
		refusal := Record{MinIssueMillis: test.minIssueMillis}.CheckToken(protocol.TokenPeriod{IssueMillis: test.issueMillis})
		if (refusal != nil) != test.isRefused {
			t.Errorf("%+v: the refusal is %v", test, refusal)
		}
	}
}

func TestUnverifiedStoreProvesALaterRollback(t *testing.T) {
	observe := func(restartCount uint32, recordRevision, revision int64) Observation {
		record := Record{ID: "b", entry: store.Entry{Revision: recordRevision}}
		return Observation{Record: record, StoreID: store.NewRestartID(0, restartCount), Revision: revision}
	}
	for name, test := range map[string]struct {
		observed Observation
		isLoss   bool
	}{
		"same state":     {observe(2, 11, 14), false},
		"lower revision": {observe(2, 11, 13), true},
		"earlier record": {observe(2, 10, 99), true},
	} {
		tracker := &Tracker{}
		readInto(tracker, observe(1, 11, 14))
		if readInto(tracker, test.observed); tracker.IsRecovering() != test.isLoss || tracker.IsOpen() {
			t.Errorf("%s: IsRecovering is %t and IsOpen is %t, expected %t and false", name, tracker.IsRecovering(), tracker.IsOpen(), test.isLoss)
		}
	}
}
