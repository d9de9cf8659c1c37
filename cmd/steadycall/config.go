package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/sfu"
	"github.com/curvato/steadycall/protocol"
)

// configSource is the configuration flags of one command.
type configSource struct {
	*config.Loader
	path  string
	flags *pflag.FlagSet
}

func addConfigFlags(command *cobra.Command, visiblePrefixes ...string) *configSource {
	source := &configSource{Loader: config.NewLoader(), flags: command.Flags()}
	command.Flags().SortFlags = false
	command.Flags().StringVarP(&source.path, "config", "c", os.Getenv("STEADYCALL_CONFIG"), "Configuration file. Default: $STEADYCALL_CONFIG.")
	source.AddFlags(command.Flags(), visiblePrefixes...)
	return source
}

func (s *configSource) loadConfig() (*config.Config, error) { return s.Load(s.path, os.Environ()) }

func (s *configSource) loadProcess(name config.Role) (*role.Process, error) {
	settings, err := s.loadConfig()
	if err != nil {
		return nil, err
	}
	process, err := role.LoadProcess(name, settings)
	// A pipe can be read only once, and a flag overrides the file.
	if file, statErr := os.Stat(s.path); err == nil && statErr == nil && file.Mode().IsRegular() && !s.flags.Changed("secrets.token_key_files") {
		process.ReloadKeyring = func() (*protocol.Keyring, error) {
			return (&configSource{Loader: config.NewLoader(), path: s.path}).loadKeyring()
		}
	}
	return process, err
}

func (s *configSource) checkRole(name config.Role) error {
	process, err := s.loadProcess(name)
	if err != nil {
		return err
	}
	if name == config.RoleSFU {
		err = sfu.CheckSettings(process)
	}
	return errors.Join(err, process.CheckPublicCertificate())
}

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config [ROLE]",
		Short: "Print the configuration in effect",
		Long:  "Print every key with its value in effect, as a commented configuration file.\nWith ROLE (store, gateway or sfu), first check the keys and secrets that the role needs.",
		Args:  cobra.MaximumNArgs(1),
	}
	source := addConfigFlags(command, "")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		switch {
		case len(arguments) == 0:
			_, err = source.loadConfig()
		case slices.Contains(config.Roles, config.Role(arguments[0])):
			err = source.checkRole(config.Role(arguments[0]))
		default:
			err = fmt.Errorf("role is %q, expected one of %q", arguments[0], config.Roles)
		}
		if err != nil {
			return err
		}
		return source.WriteYAML(command.OutOrStdout())
	}
	return command
}

func (s *configSource) loadKeyring() (*protocol.Keyring, error) {
	settings, err := s.loadConfig()
	if err != nil {
		return nil, err
	}
	return settings.Secrets.LoadKeyring()
}
