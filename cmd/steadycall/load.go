package main

import (
	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/load"
)

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "load SCENARIO",
		Short: "Run a scenario on real sockets and processes, and check the five promises",
		Args:  cobra.ExactArgs(1),
	}
	flags := command.Flags()
	options := harness.AddOptions(flags)
	var local load.LocalOptions
	flags.IntVar(&local.LoopCount, "loops", 0, "number of generator threads (default: by participant count)")
	flags.IntVar(&local.Cluster.WorkerCount, "workers", 0, "media workers of each local forwarding node (default: the product's)")
	flags.StringVar(&local.Cluster.LogDirectory, "log-directory", "", "keep the logs of the local cluster in this `directory`")
	flags.StringToStringVar(&local.Cluster.Settings, "set", nil, "configuration `key=value` for every process of the local cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := options.LoadPlan(arguments[0])
		if err != nil {
			return err
		}
		result, err := load.RunLocal(command.Context(), plan, local)
		if err != nil {
			return err
		}
		return options.WriteReport(command.OutOrStdout(), result.BuildReport(plan))
	}
	return command
}
