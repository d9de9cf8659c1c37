package main

import (
	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/testbed/load"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "merge SCENARIO RECORDS...",
		Short:   "Merge the records of load shards into one report, and check the five promises",
		Example: "  steadycall merge scenarios/full-peak.yaml shard-*.records --fault-at 140s --report report.json",
		Args:    cobra.MinimumNArgs(2),
	}
	options := addReportOptions(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := options.loadPlan(arguments[0])
		if err != nil {
			return err
		}
		result, err := load.MergeFiles(plan, arguments[1:])
		if err != nil {
			return err
		}
		return options.writeReport(command, plan, result)
	}
	return command
}
