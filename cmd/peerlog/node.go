package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func newNodeCommand() *cobra.Command {
	var options node.Options
	command := bindNode(&cobra.Command{
		Use:   "node",
		Short: "Run one node, in the role that its config file names",
		Example: `  peerlog node --config voter-1/node.toml
  PEERLOG_LOG_FORMAT=json peerlog node --config truck-7/node.toml --data-dir /mnt/peerlog`,
	}, &options, 0)
	command.Flags().BoolVar(&options.ConfirmsVoters, "confirm-voters", false,
		"state that a cluster of one or two voters from an earlier release never grew (see docs/recovery.md)")
	return command
}

func newRelayCommand() *cobra.Command {
	return bindNode(&cobra.Command{
		Use:     "relay",
		Short:   "Run a relay, which connects members that cannot dial each other",
		Example: "  peerlog relay --config relay-1/node.toml",
	}, &node.Options{}, membership.RoleRelay)
}

// bindNode makes command run a node. A requiredRole of 0 accepts any role.
func bindNode(command *cobra.Command, options *node.Options, requiredRole membership.Role) *cobra.Command {
	command.Args = requireArguments()
	command.Long = command.Short + `.

A flag such as --data-dir overrides the variable PEERLOG_DATA_DIR, which overrides data_dir in the file.
SIGTERM stops the node, after a handover if it leads. SIGHUP reloads advertise_addresses.`
	command.Flags().SortFlags = false
	configFlag := command.Flags().String("config", "", "node configuration `file` (default $PEERLOG_CONFIG)")
	printsConfig := command.Flags().Bool("print-config", false, "validate the settings, print those that are set, and exit")
	options.Overrides = addNodeSettings(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*printsConfig {
			// RunFile reads the config after it has its own handler, so an earlier reload needs no action.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
		}
		path, err := getConfigPath(*configFlag, "node")
		if err != nil {
			return err
		}
		if !*printsConfig {
			// Nothing that a node prints may wait for standard error, not even its last error.
			options.LogQueue = node.NewLogQueue(command.ErrOrStderr())
			command.SetErr(options.LogQueue)
		}
		warnOfUnknownVariables(command.ErrOrStderr())
		switch config, err := node.LoadConfigWith(path, options.Overrides); {
		case err != nil:
			return err
		case requiredRole != 0 && config.Role != requiredRole:
			return fmt.Errorf("%s has the role %s, expected %s", path, config.Role, requiredRole)
		case *printsConfig:
			return toml.NewEncoder(command.OutOrStdout()).Encode(config)
		}
		return node.RunFile(command.Context(), path, *options)
	}
	return command
}
