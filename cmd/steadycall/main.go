// Command steadycall runs the roles of a WebRTC forwarding cluster, and its tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/gateway/server"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/nameserver"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu"
)

func main() {
	nameserver.Install()
	// The first signal cancels the command's context, and a second one ends the process.
	ctx, restoreSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		exitWithError(err)
	}
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "steadycall:", err)
	os.Exit(1)
}

// exitOnSignal makes the first signal end a command that does not read its context, and has nothing to clean up.
func exitOnSignal(command *cobra.Command) *cobra.Command {
	command.PreRun = func(command *cobra.Command, _ []string) {
		ctx := command.Context()
		context.AfterFunc(ctx, func() { exitWithError(context.Cause(ctx)) })
	}
	return command
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "steadycall",
		Short:         "A WebRTC forwarding cluster whose calls continue through node failures",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		root.Version = build.Main.Version
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newRoleCommand(config.RoleStore, "Run a member of the store", role.RunStore),
		newRoleCommand(config.RoleGateway, "Run a gateway: signalling, the meeting page and the server API", server.Run),
		newRoleCommand(config.RoleSFU, "Run a forwarding node; SIGTERM moves its calls to other nodes", sfu.Run),
		newDevCommand(),
		exitOnSignal(newTokenCommand()),
		newAdminCommand(),
		newRecordCommand(),
		newComposeCommand(),
		newKeygenCommand(),
		exitOnSignal(newConfigCommand()),
		newBackupCommand(),
		newRestoreCommand(),
		newLoadCommand(),
		exitOnSignal(newMergeCommand()),
		newSimCommand(),
		newSearchCommand(),
	)
	return root
}
