package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/load"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// reportOptions are the options that load and merge share.
type reportOptions struct {
	*harness.Options
	faultTimes []string
	faults     []load.ExternalFault
}

func addReportOptions(flags *pflag.FlagSet) *reportOptions {
	options := &reportOptions{Options: harness.AddOptions(flags)}
	flags.StringSliceVar(&options.faultTimes, "fault-at", nil,
		"Approximate `time` at which you failed a node of the existing cluster: 40s, RFC 3339 or Unix seconds; append =IP:PORT to name the node.")
	return options
}

func (o *reportOptions) loadPlan(path string) (*scenario.Plan, error) {
	for _, text := range o.faultTimes {
		fault, err := load.ParseExternalFault(text)
		if err != nil {
			return nil, fmt.Errorf("--fault-at: %w", err)
		}
		o.faults = append(o.faults, fault)
	}
	return o.LoadPlan(path)
}

func (o *reportOptions) writeReport(command *cobra.Command, plan *scenario.Plan, result *load.Result) error {
	unmatchedIndexes := result.AddExternalFaults(o.faults)
	figures := result.BuildReport(plan)
	for _, index := range unmatchedIndexes {
		command.PrintErrf("warning: no node stopped sending media near --fault-at %s\n", o.faultTimes[index])
		figures.AddUnmatchedFault(o.faultTimes[index])
	}
	return o.WriteReport(command.OutOrStdout(), figures)
}
