package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// Only the relay tells the nodes of the succession, so they reach no upstream after their adoption.
func TestAdoptionKeepsAPrefixReadableOffline(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, Leaves: 1, Relays: 1})
	names := []string{"follower-1", "leaf-1"}
	c.run(0, "put", "truck/1/route", "Turin")
	c.run(0, "wait", "voter-3", names[0], names[1])
	for _, name := range names {
		require.NoError(t, c.cluster.FindByName(name).Stop())
	}
	// The survivor then has every entry of the stopped nodes, also one that the leader has logged by itself.
	c.run(0, "put", "truck/1/route", "Bern")
	c.run(0, "wait")
	c.killNodes("voter-1", "voter-2")
	c.run(0, "recover", "--yes", "--stopped=voter-1,voter-2")
	c.waitForSuccession("relay-1", 1)
	c.cluster.FindByName("voter-3").Kill()

	c.startNodes(names...)
	for _, name := range names {
		require.Empty(t, c.waitForSuccession(name, 1))
	}
	c.startNodes("voter-3")
	c.run(0, "wait", names[0], names[1])
	c.requireOutput("Bern\n", "get", "truck/1/route", "--node", "leaf-1", "--local")
}
