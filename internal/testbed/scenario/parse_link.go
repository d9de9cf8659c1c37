package scenario

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

func readLinkProfile(name string, v value, directory string) *LinkProfile {
	const defaultQueue = 300 * time.Millisecond
	profile := &LinkProfile{Name: name, BurstLength: Range[float64]{1, 1}, Queue: Range[time.Duration]{defaultQueue, defaultQueue}}
	readDurationRange, readShareRange := newRangeReader(readDuration), newRangeReader(readShare)
	v.readFields(fields{
		"rtt":          assign(&profile.RTT, readDurationRange),
		"jitter":       assign(&profile.Jitter, readDurationRange),
		"queue":        assign(&profile.Queue, readDurationRange),
		"reorder":      assign(&profile.Reorder, readShareRange),
		"loss":         assign(&profile.Loss, readShareRange),
		"burst_length": assign(&profile.BurstLength, newRangeReader(newNumberReader(1, 1e6))),
		"synchronized": assign(&profile.IsSynchronized, readBool),
		"down":         func(v value) { profile.Down.read(v, directory) },
		"up":           func(v value) { profile.Up.read(v, directory) },
	}, "rtt", "down", "up")
	return profile
}

func (d *Direction) read(v value, directory string) {
	var tracePath string
	scale := 1.0
	present := v.readFields(fields{
		"rate":    assign(&d.Rate, newRangeReader(readRate)),
		"swing":   assign(&d.Swing, readSwing),
		"steps":   assign(&d.Steps, readSteps),
		"repeat":  assign(&d.Repeat, readDuration),
		"trace":   assign(&tracePath, readText),
		"scale":   assign(&scale, newNumberReader(1e-6, 1e6)),
		"policer": assign(&d.Policer, readDuration),
		"tcp_flow": func(v value) {
			d.TCPFlow.End = Forever
			v.readFields(fields{"start": assign(&d.TCPFlow.Start, readDuration), "stop": assign(&d.TCPFlow.End, readDuration)})
			if d.TCPFlow.End <= d.TCPFlow.Start {
				v.fail("stop %s is not after start %s", d.TCPFlow.End, d.TCPFlow.Start)
			}
		},
	})
	hasKey := func(name string) bool { return present[name].node != nil }
	modelCount := 0
	for _, name := range []string{"rate", "swing", "steps", "trace"} {
		if hasKey(name) {
			modelCount++
		}
	}
	switch {
	case modelCount != 1:
		v.fail("expected exactly one of rate, swing, steps and trace, got %d", modelCount)
	case hasKey("repeat") && !hasKey("steps"):
		present["repeat"].fail("repeat applies only to steps")
	case hasKey("scale") && !hasKey("trace"):
		present["scale"].fail("scale applies only to trace")
	case d.Repeat > 0 && len(d.Steps) > 0 && (d.Repeat <= d.Steps[len(d.Steps)-1].At || d.Repeat < minPeriod):
		present["repeat"].fail("expected at least %s, and more than the last step's time %s", minPeriod, d.Steps[len(d.Steps)-1].At)
	case hasKey("trace") && *v.firstError == nil:
		if !filepath.IsAbs(tracePath) {
			tracePath = filepath.Join(directory, tracePath)
		}
		if err := d.loadTrace(tracePath, scale); err != nil {
			present["trace"].fail("%w", err)
		}
	}
}

func readSwing(v value) *Swing {
	swing := &Swing{}
	v.readFields(fields{
		"min":   assign(&swing.Min, readRate),
		"max":   assign(&swing.Max, readRate),
		"every": assign(&swing.Every, newRangeReader(newDurationReader(minPeriod))),
	}, "min", "max", "every")
	if swing.Min <= 0 || swing.Min > swing.Max {
		v.fail("expected 0 < min <= max, got min %dbps and max %dbps", swing.Min, swing.Max)
	}
	return swing
}

func readSteps(v value) []RateStep {
	var steps []RateStep
	for index, item := range v.listItems() {
		at, rate := item.readPair("[time, rate]")
		step := RateStep{readDuration(at), readRate(rate)}
		if index == 0 && step.At != 0 || index > 0 && step.At <= steps[index-1].At {
			at.fail("step times must start at 0s and rise, got %s", step.At)
		}
		steps = append(steps, step)
	}
	if len(steps) == 0 {
		v.fail("expected at least one [time, rate]")
	}
	return steps
}

func (d *Direction) loadTrace(path string, scale float64) error {
	data, err := readFile(path)
	if err != nil {
		return fmt.Errorf("read trace: %w", err)
	}
	if d.Steps, err = parseTrace(string(data), scale); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// The last sample lasts as long as the mean sample.
	d.IsTrace = true
	if intervalCount := time.Duration(len(d.Steps) - 1); intervalCount > 0 {
		lastTime := d.Steps[intervalCount].At
		d.Repeat = max(lastTime+lastTime/intervalCount, minPeriod)
	}
	return nil
}

// parseTrace reads lines of "seconds megabits_per_second" as steps that start at 0.
func parseTrace(text string, scale float64) ([]RateStep, error) {
	var steps []RateStep
	var firstSeconds float64
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		columns := strings.Fields(line)
		if len(columns) == 0 {
			continue
		}
		seconds, isTimeValid := parseNumber(columns[0], 0, math.MaxUint32)
		megabits, isRateValid := parseNumber(columns[len(columns)-1], 0, float64(maxRate/bwe.Mbps)/scale)
		if len(columns) != 2 || !isTimeValid || !isRateValid {
			return nil, fmt.Errorf("line %d: expected \"seconds megabits_per_second\", got %.80q", index+1, strings.TrimSpace(line))
		}
		if len(steps) == 0 {
			firstSeconds = seconds
		}
		step := RateStep{time.Duration(math.Round((seconds - firstSeconds) * 1e9)), bwe.Bitrate(math.Round(megabits * scale * 1e6))}
		if len(steps) > 0 && step.At <= steps[len(steps)-1].At || step.At > MaxDuration {
			return nil, fmt.Errorf("line %d: time %s must be after the previous line's and within %s of the first", index+1, columns[0], MaxDuration)
		}
		steps = append(steps, step)
	}
	if len(steps) == 0 {
		return nil, errors.New("the trace has no samples")
	}
	return steps, nil
}
