package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestDevClusterResumesAfterAVoterWasRemoved(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 4})
	removed := c.cluster.FindByName("voter-2")
	removed.AllowExit()
	c.run(0, "wait")
	c.run(0, "member", "remove", removed.Name, "--retry-timeout", "1m")
	<-removed.Exited()
	require.NoError(t, c.cluster.Stop())

	clustertest.Start(t, devcluster.Options{Voters: 4, Directory: c.cluster.Directory})
	c.run(0, "put", "route", "Lyon", "--retry-timeout", "1m")
}
