package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// UnknownRoundTrip is assumed between two regions without a measurement. It exceeds the measured ones.
	UnknownRoundTrip = 400 * time.Millisecond
	// A round trip is the least sample of the last one or two distancePeriod. A longer period
	// follows a change of route later, and a shorter one takes congestion for distance.
	distancePeriod = 30 * time.Second
)

// Distances holds the round trips between regions. A process measures those from its own region with its heartbeats,
// and learns the others from the replies. A lost region keeps its last values.
type Distances struct {
	region   string
	measured sorted.Map[string, *windowedMinimum]
	// reported holds, by region, the latest report of a node in it.
	reported map[string][]wire.RegionRoundTrip
}

type windowedMinimum struct {
	previous, current time.Duration
	periodEndTime     eventloop.Time
}

func (w *windowedMinimum) getValue() time.Duration { return min(w.previous, w.current) }

// NewDistances returns the Distances of a process in region.
func NewDistances(region string) *Distances {
	return &Distances{region: region, reported: map[string][]wire.RegionRoundTrip{}}
}

// HandleReply takes the heartbeat reply of a node in region, which has arrived at now.
func (d *Distances) HandleReply(now eventloop.Time, region string, reply *wire.HeartbeatReply) {
	if region == d.region || region == "" {
		return
	}
	d.reported[region] = reply.RegionRoundTrips
	sample := min(now.Sub(reply.SendTime), UnknownRoundTrip)
	switch window := d.measured.Get(region); {
	case window == nil:
		d.measured.Put(region, &windowedMinimum{sample, sample, now.Add(distancePeriod)})
	case now >= window.periodEndTime:
		*window = windowedMinimum{window.current, sample, now.Add(distancePeriod)}
	default:
		window.current = min(window.current, sample)
	}
}

// ListMeasured returns the round trips from the process's own region, by name.
func (d *Distances) ListMeasured() (roundTrips []wire.RegionRoundTrip) {
	for region := range d.measured.IterateKeys() {
		roundTrips = append(roundTrips, wire.RegionRoundTrip{Region: region, RoundTrip: d.measured.Get(region).getValue()})
	}
	return roundTrips
}

// GetRoundTrip returns the round trip between regions a and b: 0 if they are the same, and at most UnknownRoundTrip.
func (d *Distances) GetRoundTrip(a, b string) time.Duration {
	if a == b {
		return 0
	}
	return min(d.getDirected(a, b), d.getDirected(b, a))
}

func (d *Distances) getDirected(source, target string) time.Duration {
	if window := d.measured.Get(target); source == d.region && window != nil {
		return window.getValue()
	}
	for _, entry := range d.reported[source] {
		if entry.Region == target {
			return entry.RoundTrip
		}
	}
	return UnknownRoundTrip
}

// SortByDistance returns a copy of regions, with the nearest to origin first.
func (d *Distances) SortByDistance(origin string, regions []string) []string {
	return slices.SortedFunc(slices.Values(regions), func(a, b string) int {
		return cmp.Or(cmp.Compare(d.GetRoundTrip(origin, a), d.GetRoundTrip(origin, b)), cmp.Compare(a, b))
	})
}
