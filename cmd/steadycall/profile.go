package main

import (
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
)

// addCPUProfile gives command, whose RunE is set, the flag --cpu-profile.
func addCPUProfile(command *cobra.Command) *cobra.Command {
	path := command.Flags().String("cpu-profile", "", "Write a pprof CPU profile of this process to this `file`.")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *path == "" {
			return run(command, arguments)
		}
		file, err := os.Create(*path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return run(command, arguments)
	}
	return command
}
