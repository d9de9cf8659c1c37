package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/platform/hugepage"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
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
	scenarioOptions := harness.AddOptions(flags)
	var options sim.Options
	flags.IntVar(&options.ThreadCount, "threads", 0, "Number of threads, which does not change the result. Default: by scenario size.")
	flags.StringVar(&options.TracedRoom, "trace-room", "", "Log the signalling and worker messages of this `room`, such as meetings-0.")
	logLevel := flags.String("log", "", "Print the servers' logs in virtual time, from this `level`: debug, info, warn or error.")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := scenarioOptions.LoadPlan(arguments[0])
		if err != nil {
			return err
		}
		printWarnings(command, plan)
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
		return scenarioOptions.WriteReport(command.OutOrStdout(), report.Build(run, report.Driver{Name: "sim"}))
	}
	return addCPUProfile(command)
}

func printWarnings(command *cobra.Command, plan *scenario.Plan) {
	for _, warning := range plan.Scenario.Warnings {
		command.PrintErrln("warning:", warning)
	}
}
