package load

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// faultTolerance covers the error of a stated fault time, clock offsets included.
const faultTolerance = 3 * time.Second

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

// ExternalFault is a fault that the operator injected, at approximately Time, or
// if that is zero, Elapsed since the start of the run.
type ExternalFault struct {
	Time    time.Time
	Elapsed time.Duration
	// Address is the media address of the node. The zero value matches every node.
	Address netip.AddrPort
}

// ParseExternalFault reads TIME or TIME=ADDRESS. TIME is a duration since the start of the run, or what ParseTime reads.
func ParseExternalFault(text string) (fault ExternalFault, err error) {
	timeText, addressText, hasAddress := strings.Cut(text, "=")
	if hasAddress {
		if fault.Address, err = netip.ParseAddrPort(addressText); err != nil {
			return ExternalFault{}, fmt.Errorf("media address %q is not ip:port: %w", addressText, err)
		}
	}
	if fault.Elapsed, err = time.ParseDuration(timeText); err == nil {
		return fault, nil
	}
	if fault.Time, err = ParseTime(timeText); err != nil {
		return ExternalFault{}, fmt.Errorf("fault %w, nor a duration such as 40s", err)
	}
	return fault, nil
}

// matchSilences returns the silences of part that date the fault.
func (f ExternalFault) matchSilences(part *Part) []Silence {
	if !f.Time.IsZero() {
		f.Elapsed = f.Time.Sub(part.StartTime)
	}
	selectNear := func(silences []Silence) []Silence {
		return slices.DeleteFunc(slices.Clone(silences), func(silence Silence) bool {
			return (silence.Start-f.Elapsed).Abs() > faultTolerance || f.Address.IsValid() && silence.Address != f.Address
		})
	}
	media, audio := selectNear(part.Silences), selectNear(part.AudioSilences)
	// A sender's bad link also interrupts audio, so an audio silence counts only for a node that the operator names.
	if !f.Address.IsValid() || len(audio) == 0 {
		return media
	}
	// A node that receives nothing, or has lost its rooms unawares, goes on sending reports.
	longest := slices.MaxFunc(audio, func(a, b Silence) int { return cmp.Compare(a.GetDuration(), b.GetDuration()) })
	if len(media) == 0 || media[0].Start-longest.Start >= minSilence {
		return []Silence{longest}
	}
	return media
}

// AddExternalFaults records as a fault, for each shard, every silence that matches
// one of faults. It returns the indexes of the faults that match no silence.
func (r *Result) AddExternalFaults(faults []ExternalFault) (unmatched []int) {
	isMatched := make([]bool, len(faults))
	for _, part := range r.Parts {
		isRecorded := map[Silence]bool{}
		for index, fault := range faults {
			for _, silence := range fault.matchSilences(&part) {
				if !isRecorded[silence] {
					r.Faults = append(r.Faults, checker.Fault{
						At: silence.Start, RecoverAt: silence.End, Action: string(scenario.ActionCrash), Target: "sfu:external",
						Nodes: []string{silence.Address.String()}, MediaAddresses: []netip.AddrPort{silence.Address}, RoomIndexes: part.RoomIndexes,
					})
				}
				isRecorded[silence], isMatched[index] = true, true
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
