// Package search runs random fault schedules in the simulator and minimizes those that fail.
package search

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/sim"
)

// Failure is a broken promise, a cluster that did not converge, or a panic.
type Failure struct {
	// Kind is the promise's name, "convergence" or "panic".
	Kind   string
	Detail string
}

// GetSummary returns the first line of Detail.
func (f Failure) GetSummary() string {
	summary, _, _ := strings.Cut(f.Detail, "\n")
	return summary
}

// Options choose the schedules and the checks. The zero value is the default search.
type Options struct {
	// IsExtended draws every fault action, larger rooms, more cameras, screen shares and links whose rate changes.
	IsExtended bool
}

// Finding is a schedule that fails, with no room or fault that the failure does not need.
type Finding struct {
	Schedule Schedule
	Failure  Failure
	options  Options
}

// FormatYAML returns the finding as a scenario file that starts with a comment on the failure.
func (f *Finding) FormatYAML() string {
	return fmt.Sprintf("# %s: %s\n%s", f.Failure.Kind, strings.ReplaceAll(f.Failure.Detail, "\n", "\n# "), f.Schedule.FormatYAML())
}

// CheckScenario applies the default checks.
func CheckScenario(ctx context.Context, text string) (*Failure, error) {
	return Options{}.CheckScenario(ctx, text)
}

// CheckScenario simulates a scenario that ends quietly, and returns its first failure or nil.
func (o Options) CheckScenario(ctx context.Context, text string) (failure *Failure, err error) {
	parsed, err := scenario.Parse([]byte(text), "")
	if err != nil {
		return nil, err
	}
	plan, err := parsed.BuildPlan()
	if err != nil {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil {
			failure = &Failure{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	run, divergence, err := sim.RunToConvergence(ctx, plan, sim.Options{ThreadCount: 1})
	if err != nil {
		return nil, err
	}
	verdict := run.Check()
	for promise, violations := range verdict.Listed {
		if len(violations) > 0 {
			kind := checker.Promise(promise).String()
			return &Failure{kind, strings.TrimPrefix(violations[0].String(), kind+": ")}, nil
		}
	}
	if divergence != nil {
		return &Failure{"convergence", divergence.Error()}, nil
	}
	return nil, nil
}

// Run is the default search.
func Run(ctx context.Context, firstSeed, count uint64, handleFinding func(*Finding) error) error {
	return Options{}.Run(ctx, firstSeed, count, handleFinding)
}

// Run checks the schedules of count seeds on every core. It calls handleFinding for one finding at a time.
func (o Options) Run(ctx context.Context, firstSeed, count uint64, handleFinding func(*Finding) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	for offset := uint64(0); offset < count && groupContext.Err() == nil; offset++ {
		group.Go(func() error {
			schedule := o.DrawSchedule(firstSeed + offset)
			failure, err := o.CheckScenario(groupContext, schedule.FormatYAML())
			if failure == nil {
				return err
			}
			finding := &Finding{schedule, *failure, o}
			err = errors.Join(finding.removeItems(groupContext, &finding.Schedule.Faults, 0), finding.removeItems(groupContext, &finding.Schedule.Rooms, 1))
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			return handleFinding(finding)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// removeItems removes, down to minCount, each element of a list of f.Schedule without which the same kind of failure occurs.
func (f *Finding) removeItems(ctx context.Context, items *[]string, minCount int) error {
	for index := len(*items) - 1; index >= 0 && len(*items) > minCount; index-- {
		original := *items
		*items = slices.Delete(slices.Clone(original), index, index+1)
		failure, err := f.options.CheckScenario(ctx, f.Schedule.FormatYAML())
		if err != nil {
			return err
		}
		if failure != nil && failure.Kind == f.Failure.Kind {
			f.Failure = *failure
		} else {
			*items = original
		}
	}
	return nil
}
