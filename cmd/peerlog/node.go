package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/node"
)

func newNodeCommand() *cobra.Command {
	var options node.Options
	command := newRunCommand(&options, 0)
	command.Use, command.Short = "node", "Run one node, in the role that its config file names"
	command.Example = "  peerlog node --config voter-1/node.toml"
	command.Flags().BoolVar(&options.ForceRecovery, "force-recovery", false,
		"resume with too few intact voter disks; can lose acknowledged writes (see docs/recovery.md)")
	return command
}

func newRelayCommand() *cobra.Command {
	command := newRunCommand(&node.Options{}, membership.RoleRelay)
	command.Use, command.Short = "relay", "Run a relay, which connects members that cannot dial each other"
	command.Example = "  peerlog relay --config relay-1/node.toml"
	return command
}

// newRunCommand returns a command that runs a node. A requiredRole of 0 accepts any role.
func newRunCommand(options *node.Options, requiredRole membership.Role) *cobra.Command {
	var path string
	command := &cobra.Command{
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if path = cmp.Or(path, os.Getenv("PEERLOG_CONFIG")); path == "" {
				return newUsageError("--config or PEERLOG_CONFIG must name the node's config file")
			}
			if requiredRole != 0 {
				if config, err := node.LoadConfig(path); err == nil && config.Role != requiredRole {
					return fmt.Errorf("%s has the role %s, expected %s", path, config.Role, requiredRole)
				}
			}
			return node.RunFile(command.Context(), path, *options)
		},
	}
	command.Flags().StringVar(&path, "config", "", "the node's config `FILE` (default $PEERLOG_CONFIG)")
	return command
}
