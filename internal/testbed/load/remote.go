package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const maxShardCount = 10_000

// RemoteOptions configure RunRemote.
type RemoteOptions struct {
	// URLs are the base URLs of the cluster's gateways.
	URLs    []string
	Keyring *protocol.Keyring
	// RegionNetworks locate the servers, for a scenario with regions. Each is REGION=PREFIX.
	RegionNetworks []string
	Shard          Shard
	// StartTime is time 0 of the plan; the zero value means as soon as possible.
	StartTime time.Time
	// LoopCount is as in LocalOptions.
	LoopCount uint
}

// Shard selects a part of a plan's rooms. The zero value selects all. It implements pflag.Value.
type Shard struct {
	Index, Count int
}

// Set parses "I/N". I may count from 0 or from 1: N/N is the same shard as 0/N.
func (s *Shard) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexError := strconv.Atoi(indexText)
	count, countError := strconv.Atoi(countText)
	if errors.Join(indexError, countError) != nil || count < 1 || count > maxShardCount || index < 0 || index > count {
		return fmt.Errorf("expected I/N with N from 1 to %d and I from 0 to N, such as 2/8", maxShardCount)
	}
	*s = Shard{Index: index % count, Count: count}
	return nil
}

func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(1, s.Count)) }

// Type names the value in help texts.
func (s *Shard) Type() string { return "I/N" }

// selectRooms assigns whole rooms, so that a sender and its receivers share one
// clock. Each room goes to the shard with the fewest members so far.
func (s *Shard) selectRooms(plan *scenario.Plan) []*scenario.Room {
	var rooms []*scenario.Room
	memberCounts := make([]int, max(1, s.Count))
	for _, room := range plan.Rooms {
		smallest := 0
		for index, count := range memberCounts {
			if count < memberCounts[smallest] {
				smallest = index
			}
		}
		memberCounts[smallest] += room.Size
		if smallest == s.Index {
			rooms = append(rooms, room)
		}
	}
	return rooms
}

// RunRemote runs one shard of the plan against an existing cluster. It injects
// no server faults. It prefixes the names of plan's rooms, so that the run meets
// neither real calls nor the members of an earlier run.
func RunRemote(ctx context.Context, plan *scenario.Plan, options RemoteOptions) (*Result, error) {
	if err := checkRemoteKeys(plan.Scenario, len(options.RegionNetworks) > 0); err != nil {
		return nil, err
	}
	urls, err := wsdialer.ParseURLs(options.URLs)
	if err != nil {
		return nil, err
	}
	network, err := newRemoteNetwork(ctx, &plan.Scenario.Cluster, options.RegionNetworks, urls)
	if err != nil {
		return nil, err
	}
	planDigest := computePlanDigest(plan)
	prefix := "load-" + strings.ToLower(rand.Text()[:8]) + "-"
	for _, room := range plan.Rooms {
		room.Name = prefix + room.Name
	}
	api := newServerAPI(urls, options.Keyring)
	if err := api.checkAccess(ctx); err != nil {
		return nil, err
	}
	generator, err := startGenerator(generatorConfig{
		plan: plan, rooms: options.Shard.selectRooms(plan), signallingURLs: urls, keyring: options.Keyring,
		localAddress: netip.IPv6Unspecified(), network: network, loopCount: int(options.LoopCount), recordsSilences: true,
	})
	if err != nil {
		return nil, err
	}
	defer generator.close()
	start := generator.getEarliestStart()
	if !options.StartTime.IsZero() {
		requested := eventloop.ReadClock().Add(time.Until(options.StartTime))
		if requested < start {
			return nil, fmt.Errorf("the start time %s is %s before the generator is ready", options.StartTime.Format(time.RFC3339), start.Sub(requested).Round(time.Millisecond))
		}
		start = requested
	}
	result, err := generator.runPlan(ctx, start, api.readFinalRosters)
	if err != nil {
		return nil, err
	}
	part := Part{Shard: options.Shard, StartTime: start.ToStandard()}
	part.Silences, part.AudioSilences = generator.collectSilences(result.Records)
	for _, room := range generator.config.rooms {
		part.RoomIndexes = append(part.RoomIndexes, room.Index)
	}
	result.PlanDigest, result.ParameterDigest, result.Parts = planDigest, computeParameterDigest(plan), []Part{part}
	return result, nil
}
