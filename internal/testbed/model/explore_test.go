package model

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"
)

var runsLargeSearches = flag.Bool("large", false, "Run the searches that take minutes and gigabytes.")

// set is a bit mask of nodes, members or messages.
type set uint8

func (s set) contains(index int) bool { return s>>index&1 != 0 }
func (s set) add(index int) set       { return s | 1<<index }
func (s set) remove(index int) set    { return s &^ (1 << index) }
func (s set) hasSeveral() bool        { return s&(s-1) != 0 }

// step names a transition, and the one or two indexes that it applies to.
type step struct {
	format        string
	first, second int
}

func (s step) String() string {
	return fmt.Sprintf(s.format, []any{s.first, s.second}[:strings.Count(s.format, "%d")]...)
}

type model[State comparable] interface {
	getInitialState() State
	listSuccessors(state State, emit func(step, State))
	// findViolation returns the invariant that state violates, or "".
	findViolation(state State) string
}

// newStepper returns apply, which emits the successor that change makes of next if isEnabled.
func newStepper[State any](state State, emit func(step, State)) (next *State, apply func(bool, step, func())) {
	next = new(State)
	return next, func(isEnabled bool, label step, change func()) {
		if isEnabled {
			*next = state
			change()
			emit(label, *next)
		}
	}
}

// findShortestTrace returns the number of states, and the shortest trace to a violation if there is one.
func findShortestTrace[State comparable](m model[State]) (stateCount int, trace []string) {
	states, parentIndexes := []State{m.getInitialState()}, []int32{-1}
	visited := map[State]struct{}{states[0]: {}}
	for index := 0; index < len(states); index++ {
		if violation := m.findViolation(states[index]); violation != "" {
			trace = []string{"VIOLATION: " + violation}
			for ; index > 0; index = int(parentIndexes[index]) {
				trace = append(trace, findStep(m, states[parentIndexes[index]], states[index]).String())
			}
			slices.Reverse(trace)
			return len(states), trace
		}
		m.listSuccessors(states[index], func(_ step, next State) {
			if next == states[index] {
				return
			}
			if _, isVisited := visited[next]; !isVisited {
				visited[next] = struct{}{}
				states, parentIndexes = append(states, next), append(parentIndexes, int32(index))
			}
		})
	}
	return len(states), nil
}

// countSafeStates is findShortestTrace for large models. It keeps only 64-bit fingerprints of the states.
func countSafeStates[State comparable](m model[State]) (stateCount int, trace []string) {
	seed, frontier := maphash.MakeSeed(), []State{m.getInitialState()}
	visited := map[uint64]struct{}{maphash.Comparable(seed, frontier[0]): {}}
	for len(frontier) > 0 {
		state := frontier[len(frontier)-1]
		frontier = frontier[:len(frontier)-1]
		if violation := m.findViolation(state); violation != "" {
			return len(visited), []string{"VIOLATION: " + violation}
		}
		m.listSuccessors(state, func(_ step, next State) {
			if next == state {
				return
			}
			fingerprint := maphash.Comparable(seed, next)
			if _, isVisited := visited[fingerprint]; !isVisited {
				visited[fingerprint], frontier = struct{}{}, append(frontier, next)
			}
		})
	}
	return len(visited), nil
}

func findStep[State comparable](m model[State], from, to State) (found step) {
	m.listSuccessors(from, func(candidate step, next State) {
		if next == to {
			found = candidate
		}
	})
	return found
}

func checkMutant[State comparable](t *testing.T, name string, m model[State]) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		stateCount, trace := findShortestTrace(m)
		t.Logf("%d states. %s", stateCount, strings.Join(trace, "; "))
		if trace == nil {
			t.Error("expected a violation, actual none")
		}
	})
}

func checkSmallModel[State comparable](t *testing.T, name string, m model[State]) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		checkSafety(t, m, findShortestTrace[State])
	})
}

// checkLargeModel does not run in parallel, which would add up the memory of the searches.
func checkLargeModel[State comparable](t *testing.T, name string, m model[State]) {
	if *runsLargeSearches {
		t.Run(name, func(t *testing.T) { checkSafety(t, m, countSafeStates[State]) })
	}
}

func checkSafety[State comparable](t *testing.T, m model[State], search func(model[State]) (int, []string)) {
	stateCount, trace := search(m)
	t.Logf("%d states", stateCount)
	if trace != nil {
		t.Errorf("expected no violation, actual: %s", strings.Join(trace, "; "))
	}
}
