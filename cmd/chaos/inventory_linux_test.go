package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/chaos"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestChecksAnInventoryClusterOnlyWhileItIsNew(t *testing.T) {
	directory := t.TempDir()
	inventoryPath := filepath.Join(directory, "inventory.toml")
	// Linux has all of 127.0.0.0/8, so a random address keeps concurrent tests apart.
	require.NoError(t, os.WriteFile(inventoryPath, fmt.Appendf(nil,
		`hosts = [{ name = "host", address = "127.250.%d.%d", first_port = 9300, voters = 1, followers = 1, leaves = 1, clients = 1 }]`, rand.N(256), 1+rand.N(254)), 0o600))
	flags := []string{"--inventory", inventoryPath, "--cluster-dir", directory}
	require.Zero(t, runCommand(t.Context(), append([]string{"init"}, flags...), t.Output(), t.Output()))
	configPaths, err := filepath.Glob(filepath.Join(directory, "host", "*", "node.toml"))
	require.NoError(t, err)
	for _, configPath := range configPaths {
		n, err := devcluster.OpenNode(membership.Member{}, configPath, devcluster.Options{Executable: os.Args[0]})
		require.NoError(t, err)
		require.NoError(t, n.Start())
		t.Cleanup(n.Kill)
	}
	runWorkload := func() (report chaos.Report) {
		var stdout bytes.Buffer
		runCommand(t.Context(), append(flags, "--write-rate", "100", "--duration", "2s", "--dir", t.TempDir()), &stdout, t.Output())
		require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
		return report
	}

	report := runWorkload()
	require.Empty(t, report.Messages)
	require.Positive(t, report.AcknowledgedWrites)
	require.Positive(t, report.CheckedReads)

	report = runWorkload()
	require.Len(t, report.Messages, 1)
	require.Contains(t, report.Messages[0], "the checks need a cluster that has taken no write")
}
