package load

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// activityBin is the precision of a silence's start, which is rounded down.
	activityBin = 10 * time.Millisecond
	// minSilence exceeds every pause of a working node that has a client.
	minSilence = 500 * time.Millisecond
	// faultTolerance covers the error of a stated fault time, clock offsets included.
	faultTolerance = 3 * time.Second
)

// Silence is a period in which a node sent no media to any client of one shard.
// It dates a fault on that shard's own clock.
type Silence struct {
	Address netip.AddrPort
	checker.Span
}

// activity marks the bins in which each node sent media to the clients of one loop.
type activity map[netip.AddrPort][]bool

func (a activity) markBin(address netip.AddrPort, bin, binCount int) {
	bins := a[address]
	if bins == nil {
		bins = make([]bool, binCount)
		a[address] = bins
	}
	if bin >= 0 && bin < len(bins) {
		bins[bin] = true
	}
}

// collectSilences must follow finish, after which no loop records activity.
func (g *generator) collectSilences() []Silence {
	total := activity{}
	for _, loop := range g.loops {
		for address, bins := range loop.activity {
			for bin, isActive := range bins {
				if isActive {
					total.markBin(address, bin, len(bins))
				}
			}
		}
	}
	return total.findSilences()
}

func (a activity) findSilences() []Silence {
	var silences []Silence
	for address, bins := range a {
		lastActive := slices.Index(bins, true)
		for bin := lastActive + 1; lastActive >= 0 && bin <= len(bins); bin++ {
			if bin < len(bins) && !bins[bin] {
				continue
			}
			span := checker.Span{Start: time.Duration(lastActive) * activityBin, End: time.Duration(bin) * activityBin}
			if span.GetDuration() >= minSilence {
				silences = append(silences, Silence{address, span})
			}
			lastActive = bin
		}
	}
	slices.SortFunc(silences, func(a, b Silence) int { return cmp.Or(cmp.Compare(a.Start, b.Start), a.Address.Compare(b.Address)) })
	return silences
}

// ParseTime reads an RFC 3339 time, or seconds since the Unix epoch.
func ParseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < math.MaxInt64/1e9 {
		return time.Unix(0, int64(seconds*1e9)), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("time %q is neither RFC 3339 nor seconds since the Unix epoch", text)
	}
	return parsed, nil
}

// ExternalFault is the approximate time of a fault that the operator injected:
// Time, or if that is zero, Elapsed since the start of the run.
type ExternalFault struct {
	Time    time.Time
	Elapsed time.Duration
}

// ParseExternalFault reads a duration since the start of the run, or what ParseTime reads.
func ParseExternalFault(text string) (ExternalFault, error) {
	if elapsed, err := time.ParseDuration(text); err == nil {
		return ExternalFault{Elapsed: elapsed}, nil
	}
	parsed, err := ParseTime(text)
	if err != nil {
		return ExternalFault{}, fmt.Errorf("fault %w, nor a duration such as 40s", err)
	}
	return ExternalFault{Time: parsed}, nil
}

// AddExternalFaults records as a fault, for each shard, every silence that began
// near one of faults. It returns the indexes of the faults that match no silence.
func (r *Result) AddExternalFaults(faults []ExternalFault) (unmatched []int) {
	isMatched := make([]bool, len(faults))
	for _, part := range r.Parts {
		for _, silence := range part.Silences {
			isFault := false
			for index, fault := range faults {
				if !fault.Time.IsZero() {
					fault.Elapsed = fault.Time.Sub(part.StartTime)
				}
				if (silence.Start - fault.Elapsed).Abs() <= faultTolerance {
					isFault, isMatched[index] = true, true
				}
			}
			if isFault {
				r.Faults = append(r.Faults, checker.Fault{
					At: silence.Start, RecoverAt: silence.End, Action: string(scenario.ActionCrash), Target: "sfu:external",
					Nodes: []string{silence.Address.String()}, MediaAddresses: []netip.AddrPort{silence.Address}, RoomIndexes: part.RoomIndexes,
				})
			}
		}
	}
	slices.SortStableFunc(r.Faults, func(a, b checker.Fault) int { return cmp.Compare(a.At, b.At) })
	for index := range faults {
		if !isMatched[index] {
			unmatched = append(unmatched, index)
		}
	}
	return unmatched
}
