package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/load"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

type loadOptions struct {
	*reportOptions
	local       load.LocalOptions
	remote      load.RemoteOptions
	startTime   string
	recordsPath string
	secrets     *configSource
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "load SCENARIO",
		Short: "Run a scenario on real sockets and processes, and check the five promises",
		Example: `  steadycall load scenarios/smoke.yaml
  steadycall load scenarios/smoke.yaml --url https://meet.example.com --secrets.token-key-files token.key`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	options := &loadOptions{reportOptions: addReportOptions(flags), secrets: addConfigFlags(command, "secrets.token_key_files")}
	flags.UintVar(&options.local.LoopCount, "loops", 0, "Number of generator threads. Default: by participant count.")
	flags.StringSliceVar(&options.local.Cluster.NodeCores, "node-cores", nil, "Confine the local forwarding nodes to these `ranges` of cores, in turn: 0-1,2-3 (needs taskset).")
	flags.IntVar(&options.local.Cluster.WorkerCount, "workers", 0,
		"Media workers of each local forwarding node. Default: one for each core, or for each whole core of cluster.node_cores.")
	flags.StringVar(&options.local.Cluster.LogDirectory, "log-directory", "", "Keep the logs of the local cluster in this `directory`.")
	flags.StringToStringVar(&options.local.Cluster.Settings, "set", nil, "Configuration `key=value` for every process of the local cluster.")
	flags.StringSliceVar(&options.remote.URLs, "url", nil, "Drive the existing cluster with these gateways; needs its token key.")
	flags.StringSliceVar(&options.remote.RegionNetworks, "region-networks", nil,
		"The address `ranges` of the existing cluster's servers, for a scenario with regions: us=10.1.0.0/16,eu=10.2.0.0/16.")
	flags.Var(&options.remote.Shard, "shard", "Run only this part of the rooms.")
	flags.StringVar(&options.startTime, "start-at", "", "Start at this `time`: RFC 3339 or Unix seconds.")
	flags.StringVar(&options.recordsPath, "records", "", "Write the records to this `file`, for the merge command.")
	for _, localFlag := range []string{"workers", "node-cores", "log-directory", "set", "sfu-nodes"} {
		command.MarkFlagsMutuallyExclusive("url", localFlag)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := options.loadPlan(arguments[0])
		if err != nil {
			return err
		}
		printWarnings(command, plan)
		run := options.runLocal
		if flags.Changed("url") {
			run = options.runRemote
		}
		result, err := run(command, plan)
		if err != nil {
			return err
		}
		return options.writeReport(command, plan, result)
	}
	return addCPUProfile(command)
}

func (o *loadOptions) runLocal(command *cobra.Command, plan *scenario.Plan) (*load.Result, error) {
	for _, remoteFlag := range []string{"region-networks", "shard", "start-at", "records", "fault-at"} {
		if command.Flags().Changed(remoteFlag) {
			return nil, fmt.Errorf("--%s needs --url", remoteFlag)
		}
	}
	return load.RunLocal(command.Context(), plan, o.local)
}

func (o *loadOptions) runRemote(command *cobra.Command, plan *scenario.Plan) (result *load.Result, err error) {
	o.remote.LoopCount = o.local.LoopCount
	if o.remote.Keyring, err = o.secrets.loadKeyring(); err != nil {
		return nil, err
	}
	if o.startTime != "" {
		if o.remote.StartTime, err = load.ParseTime(o.startTime); err != nil {
			return nil, fmt.Errorf("--start-at: %w", err)
		}
	}
	if len(plan.Faults) > 0 {
		command.PrintErrln("warning: the scenario's server faults are not injected into an existing cluster; inject them yourself and pass --fault-at")
	}
	if cluster := plan.Scenario.Cluster; cluster.NodeEgress > 0 || cluster.NodeMaxParticipants > 0 {
		command.PrintErrln("warning: cluster.node_egress and cluster.node_max_participants are not applied to an existing cluster;",
			"configure its nodes")
	}
	if err := harness.CheckWritable(o.recordsPath); err != nil {
		return nil, err
	}
	if result, err = load.RunRemote(command.Context(), plan, o.remote); err != nil {
		return nil, err
	}
	return result, harness.WriteFile(o.recordsPath, result.Encode)
}
