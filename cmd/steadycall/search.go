package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/testbed/search"
)

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "search",
		Short: "Simulate random fault schedules and save each failure as a minimal scenario",
		Args:  cobra.NoArgs,
	}
	firstSeed := command.Flags().Uint64("first-seed", 1, "Seed of the first schedule.")
	count := command.Flags().Uint64("count", 200, "Number of schedules.")
	outputDirectory := command.Flags().String("output-directory", "findings", "Output `directory` for the failing scenarios.")
	var options search.Options
	command.Flags().BoolVar(&options.IsExtended, "extended", false, "Draw every fault action, larger rooms, screen shares and varying links.")
	command.Flags().BoolVar(&options.HasRequests, "requests", false, "Add mutes, blocks, removals, ends, data messages, resumes and further partitions.")
	command.Flags().BoolVar(&options.HasLimitedCPU, "limited-cpu", false, "Give the nodes too little CPU, and starve several at once.")
	command.Flags().BoolVar(&options.IsSpread, "spread", false, "Divide every room into sections of one or two members.")
	command.Flags().BoolVar(&options.HasAudience, "audience", false, "Add an audience to each room, with promotions, demotions and removals.")
	command.Flags().BoolVar(&options.HasRegions, "regions", false, "Spread the cluster and the members over three regions, and fail whole regions.")

	command.RunE = func(command *cobra.Command, _ []string) error {
		failedSeeds, kindCounts := map[uint64]bool{}, map[string]int{}
		err := options.Run(command.Context(), *firstSeed, *count, func(finding *search.Finding) error {
			failedSeeds[finding.Schedule.Seed] = true
			kindCounts[finding.Failure.Kind]++
			path := filepath.Join(*outputDirectory, fmt.Sprintf("seed-%d-%s.yaml", finding.Schedule.Seed, finding.Failure.Kind))
			_, _ = fmt.Fprintf(command.OutOrStdout(), "%s: %s: %s\n", path, finding.Failure.Kind, finding.Failure.GetSummary())
			if err := os.MkdirAll(*outputDirectory, 0o755); err != nil {
				return err
			}
			return os.WriteFile(path, []byte(finding.FormatYAML()), 0o644)
		})
		if err != nil {
			return err
		}
		if len(failedSeeds) > 0 {
			var counts []string
			for _, kind := range slices.Sorted(maps.Keys(kindCounts)) {
				counts = append(counts, fmt.Sprintf("%s %d", kind, kindCounts[kind]))
			}
			return fmt.Errorf("%d of %d schedules failed: %s", len(failedSeeds), *count, strings.Join(counts, ", "))
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "All %d schedules passed.\n", *count)
		return err
	}
	return command
}
