package load

import (
	"context"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
	"github.com/curvato/steadycall/protocol"
)

// ClientFactory creates the client of member. post runs a callback on the client's event loop.
type ClientFactory func(member *scenario.Participant, post func(func()), environment sdk.Environment, config sdk.Config) synthetic.Client

// ForeignOptions configure RunForeign.
type ForeignOptions struct {
	NewClient ClientFactory
	// ReadUsage returns the CPU time and the resident memory of the server's processes.
	ReadUsage func() (cpuTime time.Duration, residentBytes int64)
	// LoopCount is as in LocalOptions.
	LoopCount uint
}

// RunForeign runs the plan's media and links against another product's server,
// without server faults. The promises are not checked, so the report has no
// Violations. Its cost counts packets at the generator's sockets.
func RunForeign(ctx context.Context, plan *scenario.Plan, options ForeignOptions) (*report.Report, error) {
	if err := checkRemoteKeys(plan.Scenario, false); err != nil {
		return nil, err
	}
	// The harness signs a token for each participant, which a foreign client ignores.
	keyring, err := protocol.NewKeyring(protocol.Key{ID: "unused", Secret: make([]byte, 32)})
	if err != nil {
		return nil, err
	}
	generator, err := startGenerator(generatorConfig{
		plan: plan, rooms: plan.Rooms, signallingURLs: []string{""}, keyring: keyring, newClient: options.NewClient,
		localAddress: netip.IPv6Unspecified(), network: &serverNetwork{}, loopCount: int(options.LoopCount),
	})
	if err != nil {
		return nil, err
	}
	defer generator.close()
	start := generator.getEarliestStart()
	costCtx, cancel := context.WithTimeout(ctx, start.Add(plan.Duration).Sub(eventloop.ReadClock()))
	defer cancel()
	costs := make(chan *report.Cost, 1)
	go func() {
		costs <- measureCost(costCtx, start.Add(getWarmupTime(plan)), func() []NodeSample {
			sample := generator.countTraffic()
			sample.CPUTime, sample.ResidentBytes = options.ReadUsage()
			return []NodeSample{sample}
		})
	}()
	result, err := generator.runPlan(ctx, start, func(context.Context, []*scenario.Room, func() time.Duration) ([]checker.FinalRoster, error) {
		return nil, nil
	})
	cancel()
	cost := <-costs
	if err != nil {
		return nil, err
	}
	result.Cost = cost
	figures := result.BuildReport(plan)
	figures.Violations, figures.ViolationMessages = nil, nil
	return figures, nil
}

func (g *generator) countTraffic() (sample NodeSample) {
	g.visitLoops(func(loop *generatorLoop) {
		sample.Packets += uint64(loop.receivedPackets + loop.sentPackets)
		for _, host := range loop.hosts {
			if host.member.IsPresent(loop.runner.Loop.Now().Sub(loop.start)) {
				sample.Participants++
			}
		}
	})
	return sample
}
