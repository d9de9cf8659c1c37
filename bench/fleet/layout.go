package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	roleStore, roleGateway, roleNode, roleGenerator = "store", "gateway", "sfu", "generator"

	layoutFile, scenarioFile, secretsDirectory = "layout.json", "scenario.yaml", "secrets"
)

var roles = []string{roleNode, roleGateway, roleStore, roleGenerator}

// layout is what all machines of a run share.
type layout struct {
	// PlanOptions are those of steadycall load that change the plan.
	PlanOptions []string
	// ServerOptions are passed to every server.
	ServerOptions       []string
	ParticipantsPerCore int
	// Machines omits the spares. Those of one role and region are in descending order of their cores.
	Machines []probe
	Faults   []fault

	directory string
}

func readLayout(directory string) (*layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	result := &layout{directory: directory}
	return result, readJSON(result.getPath(layoutFile), result)
}

func (l *layout) getPath(names ...string) string {
	return filepath.Join(l.directory, filepath.Join(names...))
}

// loadPlan draws the plan. reportOptions are further options of steadycall load.
func (l *layout) loadPlan(reportOptions ...string) (*scenario.Plan, *harness.Options, error) {
	flags := pflag.NewFlagSet("plan", pflag.ContinueOnError)
	options := harness.AddOptions(flags)
	if err := flags.Parse(slices.Concat(l.PlanOptions, reportOptions)); err != nil {
		return nil, nil, err
	}
	plan, err := options.LoadPlan(l.getPath(scenarioFile))
	return plan, options, err
}

func filterRole(machines []probe, role string) []probe {
	return slices.DeleteFunc(slices.Clone(machines), func(machine probe) bool { return machine.Role != role })
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "plan SCENARIO LAYOUT PROBE...", Short: "Choose the machines and the faults' targets, and write them with new secrets", Args: cobra.MinimumNArgs(3),
	}
	flags, result := command.Flags(), &layout{}
	scale := flags.Float64("scale", 1, "Multiply the scenario's rooms and nodes.")
	seed := flags.String("seed", "", "Replace the scenario's seed.")
	generatorSize := flags.Int("participants-per-generator", 550, "Highest mean number of participants on a generator.")
	flags.IntVar(&result.ParticipantsPerCore, "participants-per-core", 300, "A node's admission limit, for each of its cores.")
	flags.StringArrayVar(&result.ServerOptions, "server-option", nil, "Pass this `option` to every server, such as --log.level=debug.")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		result.directory, result.PlanOptions = arguments[1], []string{fmt.Sprint("--scale=", *scale)}
		if *seed != "" {
			result.PlanOptions = append(result.PlanOptions, "--seed="+*seed)
		}
		plan, err := result.importScenario(arguments[0])
		if err != nil {
			return err
		}
		var probes []probe
		for _, path := range arguments[2:] {
			var machine probe
			if err := readJSON(path, &machine); err != nil {
				fmt.Fprintln(os.Stderr, "warning: a machine is omitted:", err)
				continue
			}
			probes = append(probes, machine)
		}
		if result.Machines, err = selectMachines(plan, probes, *scale, *generatorSize); err != nil {
			return err
		}
		if result.Faults, err = assignFaults(plan, result.Machines); err != nil {
			return err
		}
		printSelection(plan, probes, result.Machines)
		return writeJSON(result.getPath(layoutFile), result)
	}
	return command
}

// importScenario copies the scenario into the layout's directory, and adds secrets unless it has them.
func (l *layout) importScenario(path string) (*scenario.Plan, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(l.getPath(secretsDirectory)); err != nil {
		if output, err := exec.Command(getBinaryPath(), "keygen", l.getPath(secretsDirectory)).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("steadycall keygen: %w: %s", err, output)
		}
	}
	if err := os.WriteFile(l.getPath(scenarioFile), text, 0o644); err != nil {
		return nil, err
	}
	plan, _, err := l.loadPlan()
	return plan, err
}

// selectMachines takes every store member and gateway, and the best of the nodes and generators. A larger machine is better.
func selectMachines(plan *scenario.Plan, probes []probe, scale float64, generatorSize int) ([]probe, error) {
	regions := plan.Scenario.Cluster.Regions
	if len(regions) == 0 || generatorSize < 1 {
		return nil, fmt.Errorf("expected cluster.regions and a positive --participants-per-generator, got %d regions and %d", len(regions), generatorSize)
	}
	probes = slices.Clone(probes)
	slices.SortStableFunc(probes, func(a, b probe) int {
		return cmp.Or(cmp.Compare(b.Cores, a.Cores), cmp.Compare(a.getPenalty(), b.getPenalty()))
	})
	var selected []probe
	for _, role := range []string{roleStore, roleGateway} {
		machines := filterRole(probes, role)
		if len(machines) == 0 {
			return nil, fmt.Errorf("no machine has the role %s", role)
		}
		selected = append(selected, machines...)
	}
	for _, region := range regions {
		nodes := slices.DeleteFunc(filterRole(probes, roleNode), func(node probe) bool { return node.Region != region.Name })
		count := max(1, int(math.Round(float64(region.SFUNodes)*scale)))
		if len(nodes) < count {
			return nil, fmt.Errorf("region %s needs %d nodes, and has %d: add machines or lower --scale", region.Name, count, len(nodes))
		}
		selected = append(selected, nodes[:count]...)
	}
	generators, count := filterRole(probes, roleGenerator), (len(plan.Participants)+generatorSize-1)/generatorSize
	if len(generators) < count {
		return nil, fmt.Errorf("%d participants need %d generators, and there are %d: add machines or lower --scale", len(plan.Participants), count, len(generators))
	}
	return append(selected, generators[:count]...), nil
}

func printSelection(plan *scenario.Plan, probes, selected []probe) {
	fmt.Printf("%d participants in %d rooms, for %s\n", len(plan.Participants), len(plan.Rooms), plan.Duration)
	for _, role := range roles {
		machines := filterRole(selected, role)
		var stolenShare float64
		var echoDelay time.Duration
		for _, machine := range machines {
			stolenShare, echoDelay = max(stolenShare, machine.StolenShare), max(echoDelay, machine.EchoDelay)
		}
		fmt.Printf("%s: %d of %d machines, with up to %.1f%% stolen CPU and %s of echo delay\n",
			role, len(machines), len(filterRole(probes, role)), 100*stolenShare, echoDelay.Round(time.Millisecond))
	}
}
