package load

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Result is the evidence of a run, or of one shard of it.
type Result struct {
	Records      []*checker.Record
	FinalRosters []checker.FinalRoster
	Faults       []checker.Fault
	APICalls     []checker.APICall
	Lag          Lag
	// Cost is nil for an existing cluster.
	Cost *report.Cost
	// The digests and Parts are set for an existing cluster.
	PlanDigest, ParameterDigest uint64
	Parts                       []Part
}

// BuildReport checks the promises and computes the figures.
func (r *Result) BuildReport(plan *scenario.Plan) *report.Report {
	run := &checker.Run{Plan: plan, Records: r.Records, Faults: r.Faults, FinalRosters: r.FinalRosters, APICalls: r.APICalls}
	if len(r.Parts) > 0 {
		run.Faults = slices.Concat(r.Faults, findDrains(plan, r.Records))
		slices.SortStableFunc(run.Faults, func(a, b checker.Fault) int { return cmp.Compare(a.At, b.At) })
	}
	return report.Build(run, report.Driver{Name: "load", HasExistingCluster: len(r.Parts) > 0, Cost: r.Cost, Generator: r.Lag.summarize()})
}

// LocalOptions configure RunLocal.
type LocalOptions struct {
	// Cluster's process counts, locations and limits come from the scenario.
	Cluster devcluster.Options
	// LoopCount is the number of the generator's threads; 0 derives it from the participant count.
	LoopCount uint
}

// RunLocal starts a cluster of child processes, runs the plan with its faults, and stops the cluster.
func RunLocal(ctx context.Context, plan *scenario.Plan, options LocalOptions) (result *Result, err error) {
	if err := checkLocalKeys(plan.Scenario); err != nil {
		return nil, err
	}
	cluster, err := startLocalCluster(ctx, plan, options.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.getExitError(), cluster.close()) }()
	urls, err := wsdialer.ParseURLs(cluster.GatewayURLs)
	if err != nil {
		return nil, err
	}
	generator, err := startGenerator(generatorConfig{
		plan: plan, rooms: plan.Rooms, signallingURLs: urls, keyring: cluster.Keyring,
		localAddress: netip.AddrFrom4([4]byte{127, 0, 0, 1}), network: &cluster.network, loopCount: int(options.LoopCount),
	})
	if err != nil {
		return nil, err
	}
	defer generator.close()

	start := generator.getEarliestStart()
	var faults []checker.Fault
	var cost *report.Cost
	group, groupCtx := errgroup.WithContext(ctx)
	runCtx, cancel := context.WithTimeout(groupCtx, start.Add(plan.Duration).Sub(eventloop.ReadClock()))
	defer cancel()
	group.Go(func() (err error) {
		faults, err = cluster.injectFaults(runCtx, plan, start)
		return err
	})
	group.Go(func() error {
		cost = measureCost(runCtx, start.Add(getWarmupTime(plan)), cluster.readNodeStatuses)
		return nil
	})
	group.Go(func() (err error) {
		result, err = generator.runPlan(groupCtx, start, cluster.readFinalRosters)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result.Faults, result.Cost = faults, cost
	return result, nil
}
