package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/node"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "key",
		Short:   "Manage the key of a member on its own machine",
		Example: "  peerlog key rotate --config truck-7/node.toml",
	}
	command.AddCommand(newKeyRotateCommand())
	return command
}

func newKeyRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Replace the key of a follower, leaf or client",
		Long: `Replace the key of a follower, leaf or client. The old key signs the request, so no admin is needed.

The member keeps its data, its leases and its request IDs. A running node changes to the new key within
seconds. Restart the programs that use a client's key, and those that read a leaf on its local socket.
A client first waits for the writes that it has queued on its leaf, because the old key has signed them.
If the link breaks, repeat the command. A node also finishes the rotation by itself.

A member may rotate three times in a row, and then every 10 minutes. For a leaf, the command also updates each
client.toml in a sibling directory.`,
		Example: "  peerlog key rotate --config truck-7/node.toml\n  peerlog key rotate --config truck-7-app/client.toml",
		Args:    requireArguments(),
	}
	configFlag := command.Flags().String("config", "", "node or client configuration `file` (default $PEERLOG_CONFIG)")
	timeout, isJSON := addEnrolmentFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		rotator, err := loadKeyRotator(*configFlag)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if err := flushBeforeRotation(ctx, *configFlag, command.ErrOrStderr()); err != nil {
			return err
		}
		key, err := rotator.RotateKey(ctx)
		if err != nil {
			return convertEnrolmentError(err)
		}
		updatedPaths, err := rotator.UpdateApplicationConfigs()
		text := fmt.Sprint("the new key is ", key)
		for _, path := range updatedPaths {
			text += "\nupdated " + path
		}
		output := newOutput(command.OutOrStdout(), *isJSON)
		output.printResult(map[string]any{"key": key, "updated": updatedPaths}, "%s", text)
		return errors.Join(err, output.Flush())
	}
	return command
}

func loadKeyRotator(configFlag string) (*node.KeyRotator, error) {
	path, err := getConfigPath(configFlag, "node or client")
	if err != nil {
		return nil, err
	}
	if node.IsNodeConfig(path) {
		config, err := node.LoadConfigWith(path, configfile.ReadEnvironment(&node.Config{}))
		return node.NewNodeKeyRotator(config), err
	}
	config, err := loadClientConfig(path)
	return node.NewClientKeyRotator(config), err
}
