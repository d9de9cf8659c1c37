// Package harness holds what the simulator and the load generator share: a
// participant behind its emulated links, the injection of faults, the common
// command-line options and the report's output.
package harness

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Options are the command-line options of both drivers.
type Options struct {
	flags      *pflag.FlagSet
	seed       uint64
	duration   time.Duration
	roomScale  float64
	sfuNodes   int
	noVideo    bool
	noFaults   bool
	reportPath string
	htmlPath   string
	timelines  []string
}

// AddOptions registers the shared options in flags.
func AddOptions(flags *pflag.FlagSet) *Options {
	options := &Options{flags: flags}
	flags.Uint64Var(&options.seed, "seed", 0, "Replace the scenario's seed.")
	flags.DurationVar(&options.duration, "duration", 0, "Replace the scenario's duration.")
	flags.Float64Var(&options.roomScale, "scale", 1, "Multiply the room count of each group.")
	flags.IntVar(&options.sfuNodes, "sfu-nodes", 0, "Replace the scenario's number of forwarding nodes.")
	flags.BoolVar(&options.noVideo, "no-video", false, "Turn off every camera and screen share.")
	flags.BoolVar(&options.noFaults, "no-faults", false, "Ignore the scenario's faults.")
	flags.StringVar(&options.reportPath, "report", "", "Write the JSON report to this `file`.")
	flags.StringVar(&options.htmlPath, "html", "", "Write a self-contained HTML report with plots to this `file`.")
	flags.StringSliceVar(&options.timelines, "timeline", nil,
		"Print the timelines of these `participants`: indexes, identities, worst, median or worst-audio.")
	return options
}

// LoadPlan reads the scenario file at path, applies the options and draws the plan.
func (o *Options) LoadPlan(path string) (*scenario.Plan, error) {
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	fileDuration := loaded.Duration
	if o.flags.Changed("seed") {
		loaded.Seed = o.seed
	}
	if o.flags.Changed("duration") {
		if o.duration < time.Second || o.duration > scenario.MaxDuration {
			return nil, fmt.Errorf("--duration %s is outside 1s to %s", o.duration, scenario.MaxDuration)
		}
		loaded.Duration = o.duration
	}
	if o.flags.Changed("sfu-nodes") {
		if o.sfuNodes < 1 || o.sfuNodes > scenario.MaxProcesses {
			return nil, fmt.Errorf("--sfu-nodes %d is outside 1 to %d", o.sfuNodes, scenario.MaxProcesses)
		}
		if err := loaded.RefuseClusterKeys("gives the node counts, which --sfu-nodes cannot replace", "regions"); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		loaded.Cluster.SFUNodes = o.sfuNodes
	}
	if !(o.roomScale > 0) {
		return nil, fmt.Errorf("--scale %g is not positive", o.roomScale)
	}
	loaded.ScaleRooms(o.roomScale)
	if o.noVideo {
		for _, group := range loaded.Rooms {
			group.CameraCount, group.ScreenShares = 0, 0
		}
	}
	if o.noFaults {
		loaded.Faults = nil
	}
	// A fault that --duration cuts off is listed in the report instead.
	for index, fault := range loaded.Faults {
		if duration := max(fileDuration, loaded.Duration); fault.At >= duration {
			return nil, fmt.Errorf("%s: faults[%d].at is %s, expected less than the duration of %s", path, index, fault.At, duration)
		}
	}
	plan, err := loaded.BuildPlan()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, errors.Join(CheckWritable(o.reportPath), CheckWritable(o.htmlPath))
}

// CheckWritable refuses an output path before the run, and keeps an existing file's content.
func CheckWritable(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return fmt.Errorf("open output file: %w", err)
	}
	return file.Close()
}

// WriteReport prints the summary and writes the requested files. It returns an
// error if a promise was broken or the run is invalid.
func (o *Options) WriteReport(summary io.Writer, result *report.Report) error {
	var errs []error
	for _, selector := range o.timelines {
		errs = append(errs, result.WriteTimeline(summary, selector))
	}
	return errors.Join(append(errs,
		result.WriteSummary(summary), WriteFile(o.reportPath, result.WriteJSON), WriteFile(o.htmlPath, result.WriteHTML), result.GetError())...)
}

// WriteFile replaces the file at path with the output of write. It does nothing if path is empty.
func WriteFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := write(file); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return file.Close()
}
