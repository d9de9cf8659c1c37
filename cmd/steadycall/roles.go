package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/role"
)

func newRoleCommand(name config.Role, summary string, run func(context.Context, *role.Process) error) *cobra.Command {
	command := &cobra.Command{Use: string(name), Short: summary, Args: cobra.NoArgs}
	visiblePrefixes := []string{"node.", "log.", "secrets.", "store.endpoints", "store.external_", string(name) + "."}
	if name == config.RoleSFU {
		visiblePrefixes = append(visiblePrefixes, "webhook.")
	}
	source := addConfigFlags(command, visiblePrefixes...)
	exitsWithStdin := command.Flags().Bool(devcluster.SupervisedFlag, false, "Exit at once when standard input ends.")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ignoreClosedLog()
		if *exitsWithStdin {
			go func() {
				_, _ = io.Copy(io.Discard, os.Stdin)
				os.Exit(1)
			}()
		}
		process, err := source.loadProcess(name)
		if err != nil {
			return err
		}
		defer process.FlushLog()
		// The process starts all the same, or an expiry would turn each restart into an outage for the clients that need no TLS.
		if err := process.CheckPublicCertificate(); err != nil {
			process.Logger.Error("clients will refuse the public certificate", "error", err)
		}
		return run(command.Context(), process)
	}
	return command
}

// ignoreClosedLog keeps a server running when the reader of its standard error has ended. Go would exit at the next line.
func ignoreClosedLog() { signal.Ignore(syscall.SIGPIPE) }
