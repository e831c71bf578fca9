package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestWaitCoversMemberChanges(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	c.run(0, "put", "map/1", "tile")
	c.run(0, "member", "update", "leaf-1", "--read", "truck/1/", "--read", "map/")
	c.run(0, "wait", "leaf-1")
	c.requireOutput("tile\n", "get", "map/1", "--node", "leaf-1", "--local")

	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	in := &invocation{config: config}
	in.client, err = client.New(config)
	require.NoError(t, err)
	defer in.client.Close()
	err = checkCaughtUp(t.Context(), in, c.cluster.FindByName("leaf-1").Member, 0, 3)
	require.EqualError(t, err, "it has version 2 of the member list, expected 3")
}
