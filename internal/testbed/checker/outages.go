package checker

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const (
	// After an outage, a node or gateway may take maxProcessStartup to become healthy, and the store maxStoreStartup.
	maxProcessStartup = time.Second
	maxStoreStartup   = 5 * time.Second
	// storeQuorumLoss is the number of failed members that stops a scenario's store of three.
	storeQuorumLoss = 2
)

// outages holds the times at which the cluster could not answer a rejoin.
type outages struct {
	// servers is when no forwarding node or no gateway was healthy, and store when the store had no quorum.
	servers, store Spans
	// overload is when every forwarding node had failed, or was pausing tiles for lack of CPU or egress.
	overload Spans
}

// listFailedProcesses returns the processes of one role that the fault impairs.
func (f *Fault) listFailedProcesses(role string) []string {
	if f.Action == string(scenario.ActionClockStep) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(name string) bool { return !strings.HasPrefix(name, role+"-") })
}

// splitAtFaults returns the intervals between the starts and ends of the faults and of extra.
func (r *Run) splitAtFaults(extra ...Span) (spans []Span) {
	var edges []time.Duration
	for _, span := range extra {
		edges = append(edges, span.Start, span.End)
	}
	for _, fault := range r.Faults {
		edges = append(edges, fault.At, fault.RecoverAt)
	}
	slices.Sort(edges)
	for index := 1; index < len(edges); index++ {
		spans = append(spans, Span{edges[index-1], edges[index]})
	}
	return spans
}

func (r *Run) countFailedProcesses(role string, at time.Duration) int {
	var names []string
	for _, fault := range r.Faults {
		if (Span{fault.At, fault.RecoverAt}).Contains(at) {
			names = append(names, fault.listFailedProcesses(role)...)
		}
	}
	slices.Sort(names)
	return len(slices.Compact(names))
}

func findOutages(run *Run, subjects []*Subject) outages {
	result, cluster := outages{store: run.StoreOutages}, &run.Plan.Scenario.Cluster
	if run.StoreOutages == nil {
		result.store = estimateStoreOutages(run)
	}
	for _, span := range run.splitAtFaults() {
		if run.countFailedProcesses("sfu", span.Start) >= cluster.SFUNodes ||
			run.countFailedProcesses("gateway", span.Start) >= cluster.Gateways {
			result.servers.Add(Span{span.Start, findServiceStart(run, Span{span.End, span.End + maxProcessStartup})})
		}
	}
	result.overload = findClusterOverload(run, subjects)
	return result
}

func findClusterOverload(run *Run, subjects []*Subject) (spans Spans) {
	overloads := map[netip.AddrPort]Spans{}
	for _, subject := range subjects {
		var paused Spans
		for _, tile := range subject.Tiles {
			for _, pause := range tile.Pauses {
				if pause.Reason == protocol.PauseOverload {
					paused.Add(pause.Span)
				}
			}
		}
		for index, path := range subject.Record.Paths {
			overloads[path.Address] = overloads[path.Address].Unite(paused.Clip(subject.getPathSpan(index)))
		}
	}
	for _, span := range run.splitAtFaults(slices.Concat(slices.Collect(maps.Values(overloads))...)...) {
		unhealthyCount := run.countFailedProcesses("sfu", span.Start)
		for address, overload := range overloads {
			hasHit := func(fault Fault) bool {
				return (Span{fault.At, fault.RecoverAt}).Contains(span.Start) && slices.Contains(fault.MediaAddresses, address)
			}
			if overload.Contains(span.Start) && !slices.ContainsFunc(run.Faults, hasHit) {
				unhealthyCount++
			}
		}
		if unhealthyCount >= run.Plan.Scenario.Cluster.SFUNodes {
			spans.Add(span)
		}
	}
	return spans
}

// estimateStoreOutages derives from the faults when a real store had no quorum.
func estimateStoreOutages(run *Run) (spans Spans) {
	hasLostQuorum, awaitsEveryMember := false, false
	for _, span := range run.splitAtFaults() {
		// A member that restarts without a quorum waits for all the others.
		hasRestart := slices.ContainsFunc(run.Faults, func(fault Fault) bool {
			return fault.RecoverAt == span.Start && scenario.Action(fault.Action).EndsProcess() &&
				len(fault.listFailedProcesses("store")) > 0
		})
		failedCount := run.countFailedProcesses("store", span.Start)
		awaitsEveryMember = failedCount > 0 && (awaitsEveryMember || hasLostQuorum && hasRestart)
		hasLostQuorum = failedCount >= storeQuorumLoss
		switch {
		case hasLostQuorum || awaitsEveryMember:
			spans.Add(Span{span.Start, findServiceStart(run, Span{span.End, span.End + maxStoreStartup})})
		case failedCount > 0 && spans.Contains(span.Start):
			// A store that is still starting may wait for this member.
			spans.Add(Span{span.Start, findServiceStart(run, Span{span.Start, span.End + maxStoreStartup})})
		}
	}
	return spans
}

// findServiceStart returns when an offer in window first showed a healthy node and gateway, or else its end.
func findServiceStart(run *Run, window Span) time.Duration {
	startAt := window.End
	for _, record := range run.Records {
		for _, rejoin := range record.Rejoins {
			if rejoin.OfferAt >= window.Start {
				startAt = min(startAt, rejoin.OfferAt)
			}
		}
	}
	return startAt
}
