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

// Failure is a broken promise, a cluster that did not converge by itself, or a panic.
type Failure struct {
	// Kind is the promise's name, "convergence", "operator" or "panic".
	Kind   string
	Detail string
}

// GetSummary returns the first line of Detail.
func (f Failure) GetSummary() string {
	summary, _, _ := strings.Cut(f.Detail, "\n")
	return summary
}

// promisesBySeverity puts the wrong answers first.
var promisesBySeverity = [checker.PromiseCount]checker.Promise{
	checker.PromiseRoster, checker.PromiseRestrictions, checker.PromiseDataMessages, checker.PromiseDecodability,
	checker.PromiseDroppedCalls, checker.PromiseFailover, checker.PromiseBitrate,
}

// Options choose the schedules. The zero value is the default search.
type Options struct {
	// IsExtended draws every fault action, larger rooms, more cameras, screen shares and links whose rate changes.
	IsExtended bool
	// HasRequests adds mutes, removals, ends, data messages, resumes and further partitions.
	HasRequests bool
	// IsSpread divides every room into sections of one or two members.
	IsSpread bool
	// HasLimitedCPU gives the nodes so little CPU that joins and takeovers put their loops behind.
	HasLimitedCPU bool
	// HasRegions spreads the cluster and the members over three regions, and adds faults of a whole region.
	HasRegions bool
	// HasAudience adds an audience to each room, with promotions, demotions and removals of its members.
	HasAudience bool
}

// Finding is a schedule that fails, with no room or fault that the failure does not need.
type Finding struct {
	Schedule Schedule
	Failure  Failure
}

// FormatYAML returns the finding as a scenario file that starts with a comment on the failure.
func (f *Finding) FormatYAML() string {
	return fmt.Sprintf("# %s: %s\n%s", f.Failure.Kind, strings.ReplaceAll(f.Failure.Detail, "\n", "\n# "), f.Schedule.FormatYAML())
}

// CheckScenario simulates a scenario that ends quietly, and returns its most severe failure or nil.
func CheckScenario(ctx context.Context, text string) (*Failure, error) {
	failures, err := listFailures(ctx, text)
	if len(failures) == 0 {
		return nil, err
	}
	return &failures[0], err
}

// listFailures returns the first failure of each kind, in order of severity.
func listFailures(ctx context.Context, text string) (failures []Failure, err error) {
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
			failures = []Failure{{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}}
		}
	}()
	run, divergence, err := sim.RunToConvergence(ctx, plan, sim.Options{ThreadCount: 1})
	if err != nil {
		return nil, err
	}
	verdict := run.Check()
	run.CheckTotalBitrate(verdict)
	for _, promise := range promisesBySeverity {
		if violations := verdict.Listed[promise]; len(violations) > 0 {
			kind := promise.String()
			failures = append(failures, Failure{kind, strings.TrimPrefix(violations[0].String(), kind+": ")})
		}
	}
	if divergence = errors.Join(divergence, errors.Join(verdict.Unfinished...)); divergence != nil {
		failures = append(failures, Failure{"convergence", divergence.Error()})
	}
	if run.HasNeededOperator {
		failures = append(failures, Failure{"operator", "joins waited until an operator retired a node or opened the generation"})
	}
	return failures, nil
}

// Run checks the schedules of count seeds on every core. It calls handleFinding for one finding at a time.
// A schedule has a finding for each kind of its failures.
func (o Options) Run(ctx context.Context, firstSeed, count uint64, handleFinding func(*Finding) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	for offset := uint64(0); offset < count && groupContext.Err() == nil; offset++ {
		group.Go(func() error {
			schedule := o.DrawSchedule(firstSeed + offset)
			failures, err := listFailures(groupContext, schedule.FormatYAML())
			for _, failure := range failures {
				finding := &Finding{schedule, failure}
				if err := finding.minimizeSchedule(groupContext); err != nil {
					return err
				}
				mutex.Lock()
				err = errors.Join(err, handleFinding(finding))
				mutex.Unlock()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (f *Finding) minimizeSchedule(ctx context.Context) error {
	return errors.Join(f.removeItems(ctx, &f.Schedule.Faults, 0), f.removeItems(ctx, &f.Schedule.Rooms, 1))
}

// removeItems removes, down to minCount, each element of a list of f.Schedule without which the same kind of failure occurs.
func (f *Finding) removeItems(ctx context.Context, items *[]string, minCount int) error {
	for index := len(*items) - 1; index >= 0 && len(*items) > minCount; index-- {
		original := *items
		*items = slices.Delete(slices.Clone(original), index, index+1)
		failures, err := listFailures(ctx, f.Schedule.FormatYAML())
		if err != nil {
			return err
		}
		if position := slices.IndexFunc(failures, func(other Failure) bool { return other.Kind == f.Failure.Kind }); position >= 0 {
			f.Failure = failures[position]
		} else {
			*items = original
		}
	}
	return nil
}
