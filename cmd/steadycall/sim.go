package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/hugepage"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/search"
	"github.com/curvato/steadycall/internal/testbed/sim"
)

// heapBytesPerParticipant is the heap of a simulated participant with video, garbage included.
const heapBytesPerParticipant = 3 << 19

func newSimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sim SCENARIO",
		Short: "Run a scenario in virtual time and check the five promises",
		Args:  cobra.ExactArgs(1),
	}
	flags := command.Flags()
	shared := harness.AddOptions(flags)
	var options sim.Options
	flags.IntVar(&options.ThreadCount, "threads", 0, "number of threads, which does not change the result (default: by scenario size)")
	flags.StringVar(&options.TracedRoom, "trace-room", "", "log the signalling and worker messages of this `room`, such as meetings-0")
	logLevel := flags.String("log", "", "print the servers' logs in virtual time, from this `level`: debug, info, warn or error")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := shared.LoadPlan(arguments[0])
		if err != nil {
			return err
		}
		if *logLevel != "" {
			if err := options.LogLevel.UnmarshalText([]byte(*logLevel)); err != nil {
				return fmt.Errorf("--log: %w", err)
			}
		}
		if *logLevel != "" || options.TracedRoom != "" {
			options.Log = command.ErrOrStderr()
		}
		hugepage.ReserveHeap(heapBytesPerParticipant * uint64(len(plan.Participants)))
		start := time.Now()
		run, err := sim.Run(command.Context(), plan, options)
		if err != nil {
			return err
		}
		command.PrintErrf("Simulated %s in %s.\n", plan.Duration, time.Since(start).Round(100*time.Millisecond))
		return shared.WriteReport(command.OutOrStdout(), report.Build(run, report.Driver{Name: "sim"}))
	}
	return addCPUProfile(command)
}

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "search",
		Short: "Simulate random fault schedules and save each failure as a minimal scenario",
		Args:  cobra.NoArgs,
	}
	firstSeed := command.Flags().Uint64("first-seed", 1, "seed of the first schedule")
	count := command.Flags().Uint64("count", 200, "number of schedules")
	outputDirectory := command.Flags().String("output-directory", "findings", "`directory` for the failing scenarios")

	command.RunE = func(command *cobra.Command, _ []string) error {
		failureCount := 0
		err := search.Run(command.Context(), *firstSeed, *count, func(finding *search.Finding) error {
			failureCount++
			path := filepath.Join(*outputDirectory, fmt.Sprintf("seed-%d.yaml", finding.Schedule.Seed))
			_, _ = fmt.Fprintf(command.OutOrStdout(), "%s: %s: %s\n", path, finding.Failure.Kind, finding.Failure.GetSummary())
			if err := os.MkdirAll(*outputDirectory, 0o755); err != nil {
				return err
			}
			return os.WriteFile(path, []byte(finding.FormatYAML()), 0o644)
		})
		if err != nil {
			return err
		}
		if failureCount > 0 {
			return fmt.Errorf("%d of %d schedules failed", failureCount, *count)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "All %d schedules passed.\n", *count)
		return err
	}
	return command
}
