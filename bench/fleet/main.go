// Command fleet runs a scenario on separate machines, and prints where the time goes. README.md has the steps.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/testbed/harness"
)

func main() {
	root := &cobra.Command{Use: "fleet", Short: "Run a scenario on separate machines", SilenceUsage: true}
	root.AddCommand(newServeCommand(), newProbeCommand(), newPlanCommand(),
		newMachineCommand("start HOST LAYOUT DIRECTORY", "Start this machine's server, and wait until it is ready", (*machine).prepareRun),
		newMachineCommand("run HOST LAYOUT DIRECTORY START_TIME", "Generate load or inject faults, and sample this machine", (*machine).runScenario),
		newMachineCommand("stop HOST LAYOUT DIRECTORY", "End this machine's process and its faults", (*machine).stopRun),
		newCollectCommand(), newReportCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// getBinaryPath returns the path of steadycall, which lies beside this program.
func getBinaryPath() string {
	path, _ := os.Executable() // On failure, the result is looked up in PATH.
	return filepath.Join(filepath.Dir(path), "steadycall")
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	return harness.WriteFile(path, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(value) })
}
