package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestDivergedReplicaOfALeafIsReadOffline(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Leaves: 1, ConfigureNode: listAddresses})
	survivor, leaf := c.cluster.FindByName("voter-3"), c.cluster.FindByName("leaf-1")
	c.run(0, "wait")
	require.NoError(t, survivor.Stop())
	c.run(0, "put", "truck/1/route", "Turin")
	c.run(0, "wait", leaf.Name)
	require.NoError(t, leaf.Stop())
	// A leaf that has lost its power leaves this file.
	require.NoError(t, os.WriteFile(filepath.Join(leaf.DataDirectory, "replica", "unsynced"), nil, 0o600))
	require.NoError(t, os.Remove(leaf.MarkerPath))
	c.killNodes("voter-1", "voter-2")
	c.startNodes(survivor.Name)
	c.waitForStorage(survivor.Name)
	c.run(0, "recover", "--yes", "--stopped=voter-1,voter-2")
	c.startNodes(leaf.Name)
	kept := c.waitForSuccession(leaf.Name, 1)
	require.Len(t, kept, 1)
	c.requireFailure(1, "how to read the diverged replica of a leaf",
		"backup", "--from-node", leaf.ConfigPath, filepath.Join(t.TempDir(), "file.backup"))

	// These are the steps of docs/recovery.md.
	require.NoError(t, leaf.Stop())
	survivor.Kill()
	rescued := t.TempDir()
	require.NoError(t, os.Link(filepath.Join(leaf.DataDirectory, "owner.json"), filepath.Join(rescued, "owner.json")))
	require.NoError(t, os.Rename(kept[0], filepath.Join(rescued, "replica")))
	require.NoError(t, leaf.StartExecutable(clustertest.BuildExecutable(t),
		"--data-dir", rescued, "--marker-file", filepath.Join(t.TempDir(), "marker"), "--trust-disk-offline"))
	defer leaf.Kill()
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	config.PeerCacheFile, c.configPath = filepath.Join(rescued, "cache"), filepath.Join(t.TempDir(), "client.toml")
	config.Nodes = map[string]client.Seed{leaf.Name: {Key: leaf.Key, Role: leaf.Role, Addresses: leaf.Addresses}}
	require.NoError(t, config.Save(c.configPath))
	c.waitForOutput("^Turin\n$", "get", "truck/1/route", "--local", "--node", leaf.Name)
}
