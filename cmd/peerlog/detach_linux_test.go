package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestVotersWithDeletedDataRefuseWritesAndKeepTheirData(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	c.run(0, "put", "route", "Lyon")
	voters := c.cluster.FilterByRole(membership.RoleVoter)
	c.requireOutput("Lyon\n", "get", "route", "--node", voters[0].Name)
	for _, voter := range voters {
		// The running voter can create a file between the deletion of a directory's files and that of the directory.
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			assert.NoError(attempt, os.RemoveAll(voter.DataDirectory))
		}, time.Minute, time.Millisecond)
	}
	require.Error(t, c.newCommand(t.Context(), "put", "route", "Turin", "--timeout", "1s").Run())
	c.waitForOutput("deleted or replaced", "status", "--node", voters[0].Name)

	path := filepath.Join(t.TempDir(), "last.backup")
	c.run(0, "backup", path, "--local", "--node", voters[0].Name)
	output, _ := c.run(0, "backup", "--verify", path)
	require.Contains(t, output, "log index 2")
}

func TestNodesWithReplacedDataReturn(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1})
	voter, follower := c.cluster.FindByName("voter-1"), c.cluster.FindByName("follower-1")
	require.NoError(t, exec.Command("cp", "-a", voter.DataDirectory, voter.DataDirectory+".copy").Run())
	c.run(0, "put", "route", "Lyon")
	require.NoError(t, os.Rename(voter.DataDirectory, voter.DataDirectory+".old"))
	require.NoError(t, os.Rename(voter.DataDirectory+".copy", voter.DataDirectory))
	require.NoError(t, os.Rename(follower.DataDirectory, follower.DataDirectory+".old"))
	c.run(0, "put", "route", "Turin")
	c.waitForOutput("deleted or replaced", "status", "--node", voter.Name)

	require.NoError(t, voter.Stop())
	require.NoError(t, voter.Start())
	c.run(0, "wait", voter.Name)
	require.NoError(t, follower.Stop())
	require.NoDirExists(t, follower.DataDirectory, "a running node created storage at what may be a bare mount point")
	require.NoError(t, follower.Start())
	c.run(0, "wait", follower.Name)
	require.DirExists(t, follower.DataDirectory)
	for _, name := range []string{voter.Name, follower.Name} {
		c.requireOutput("Turin\n", "get", "route", "--node", name)
	}
}
