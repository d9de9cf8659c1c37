package eventloop

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"
)

// The race detector checks that passes on different goroutines never overlap.
func TestPassesOnManyGoroutinesKeepOrderAndLoseNothing(t *testing.T) {
	const posterCount, postCount = 8, 2000
	runner := NewRunner()
	go runner.Run(t.Context())
	var handledCounts [posterCount]int
	var remaining sync.WaitGroup
	remaining.Add(2 * posterCount * postCount)
	for poster := range posterCount {
		go func() {
			for index := range postCount {
				post := func(callback func()) { runner.PostAndRun(callback, nil) }
				if index%7 == 0 {
					post = runner.Post
				}
				post(func() {
					if handledCounts[poster] != index {
						t.Errorf("poster %d: callback %d ran after %d others", poster, index, handledCounts[poster])
					}
					handledCounts[poster]++
					runner.Loop.RunAfter(time.Duration(index%3)*time.Millisecond, remaining.Done)
					runner.RunAtPassEnd(func() func() { return remaining.Done })
				})
			}
		}()
	}
	remaining.Wait()
}

func TestNoPassRunsBeforeOrAfterRun(t *testing.T) {
	runner, callCount := NewRunner(), 0
	ctx, cancel := context.WithCancel(t.Context())
	runner.PostAndRun(func() { callCount++; cancel() }, nil)
	if callCount != 0 {
		t.Fatal("a callback ran before Run")
	}
	runner.Run(ctx)
	runner.PostAndRun(func() { callCount++ }, nil)
	if callCount != 1 {
		t.Errorf("%d callbacks ran, expected 1", callCount)
	}
}

func TestUrgentFunctionsOvertakeABacklogOnce(t *testing.T) {
	var calls []string
	record := func(name string) func() { return func() { calls = append(calls, name) } }
	runner := NewRunner()
	ctx, cancel := context.WithCancel(t.Context())
	runner.Post(func() {
		runner.RunAtPassEnd(func() func() { return record("output") })
		runner.PostAndRun(record("split"), record("urgent part"))
		runner.PostUrgent(record("urgent"))
		runner.Post(cancel)
		time.Sleep(SliceDuration)
	})
	runner.Post(record("backlog"))
	runner.Run(ctx)
	if expected := []string{"urgent part", "urgent", "output", "backlog", "split"}; !slices.Equal(calls, expected) {
		t.Errorf("the calls were %v, expected %v", calls, expected)
	}
}
