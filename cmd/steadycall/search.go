package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/testbed/search"
)

// searchGCPercent saves 40% of a search's CPU time. A schedule keeps little memory, so that with the default the
// collector runs almost constantly.
const searchGCPercent = 600

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "search",
		Short: "Simulate random fault schedules and save each failure as a minimal scenario",
		Args:  cobra.NoArgs,
	}
	options := search.Options{DrawSchedule: search.DrawSchedule}
	command.Flags().Uint64Var(&options.FirstSeed, "first-seed", 1, "Seed of the first schedule.")
	command.Flags().Uint64Var(&options.SeedCount, "count", 200, "Number of schedules.")
	command.Flags().IntVar(&options.MutationCount, "mutations", 0,
		"Mutate each schedule that nearly misses promise 3, until this `count` of consecutive mutations comes no nearer.")
	outputDirectory := command.Flags().String("output-directory", "findings",
		"Output `directory` for the failing scenarios.")
	isSpread := command.Flags().Bool("spread", false, "Use rooms that span nodes.")

	command.RunE = func(command *cobra.Command, _ []string) error {
		debug.SetGCPercent(searchGCPercent)
		failureCount := 0
		if *isSpread {
			options.DrawSchedule = search.DrawSpreadSchedule
		}
		err := search.Run(command.Context(), options, func(finding *search.Finding) error {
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
			return fmt.Errorf("%d of %d schedules failed", failureCount, options.SeedCount)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "All %d schedules passed.\n", options.SeedCount)
		return err
	}
	return addCPUProfile(command)
}
