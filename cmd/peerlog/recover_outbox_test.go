package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestDivergedLeafQueuesWritesBeforeItHasANewReplica(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Leaves: 1, ConfigureNode: listAddresses})
	survivor, leaf := c.cluster.FindByName("voter-3"), c.cluster.FindByName("leaf-1")
	c.run(0, "wait")
	require.NoError(t, survivor.Stop())
	c.run(0, "put", "truck/1/route", "lost")
	c.run(0, "wait", leaf.Name)
	c.run(0, "outbox", "list", "--node", leaf.Name) // the command then knows the leaf's address
	require.NoError(t, leaf.Stop())
	c.killNodes("voter-1", "voter-2")
	c.startNodes(survivor.Name)
	c.waitForStorage(survivor.Name)
	c.run(0, "recover", "--yes", "--stopped=voter-1,voter-2")
	c.startNodes(leaf.Name)
	require.Len(t, c.waitForSuccession(leaf.Name, 1), 1)
	c.run(0, "outbox", "list", "--node", leaf.Name)

	// This is the leaf's state if its link fails between the adoption and the snapshot.
	c.killNodes(leaf.Name, survivor.Name)
	require.NoError(t, os.RemoveAll(filepath.Join(leaf.DataDirectory, "replica")))
	c.startNodes(leaf.Name)
	waitForNodeStatus(t, leaf, func(status node.Status) bool { return status.Outbox != nil })
	c.run(0, "put", "truck/1/state", "delivered", "--queue", "--node", leaf.Name)

	c.startNodes(survivor.Name)
	c.run(0, "wait")
	c.run(0, "outbox", "flush", "--node", leaf.Name)
	c.requireOutput("delivered\n", "get", "truck/1/state")
}
