package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestMemberConfigMayOverwriteTheFileThatItReads(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	directory := t.TempDir()
	c.run(0, "member", "add", "operator", "--role", "client", "--read", "", "--dir", directory)
	c.configPath = filepath.Join(directory, "operator", node.ClientConfigName)
	original, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	overwriteConfig := func() (stderr string, err error) {
		output, err := os.Create(c.configPath)
		require.NoError(t, err)
		defer output.Close()
		command := c.newCommand(t.Context(), "member", "config", "operator")
		messages := &strings.Builder{}
		command.Stdout, command.Stderr = output, messages
		err = command.Run()
		return messages.String(), err
	}

	stderr, err := overwriteConfig()
	require.Error(t, err, "this key has no peer cache yet")
	require.Contains(t, stderr, "the shell emptied")

	original.Node, original.Seeds[0].Addresses = "voter-1", append(original.Seeds[0].Addresses, "127.0.0.1:1")
	require.NoError(t, original.Save(c.configPath))
	c.run(0, "member", "update-seeds", c.configPath)
	updated, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	require.Equal(t, "voter-1", updated.Node)
	require.NotContains(t, updated.Seeds[0].Addresses, "127.0.0.1:1")

	stderr, err = overwriteConfig()
	require.NoError(t, err, stderr)
	rebuilt, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	require.Equal(t, updated.Seeds, rebuilt.Seeds)
}

func TestRemovedRelayExitsWithTheStatusThatTheUnitDoesNotRestart(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Relays: 1})
	relay := c.cluster.FindByName("relay-1")
	require.NoError(t, relay.Stop())
	c.requireFailure(exitNotApplied, "would leave no relay", "member", "remove", relay.Name)
	c.run(0, "member", "remove", relay.Name, "--force")
	c.requireFailure(exitFinal, "removed from the cluster", "node", "--config", relay.ConfigPath)

	unit, err := os.ReadFile("../../packaging/peerlog@.service")
	require.NoError(t, err)
	require.Contains(t, string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", exitFinal))
}
