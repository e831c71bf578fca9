package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRecoverFromAFollowerFillsTheOlderGapsOfTheVoter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, ConfigureNode: listAddresses})
	c.run(0, "log", "append", "truck/1/log", "first")
	c.run(0, "log", "append", "truck/1/log", "second")
	c.eraseNode("voter-3")
	c.startNodes("voter-3")
	c.run(0, "wait")
	c.run(0, "put", "truck/1/route", "Lyon")
	c.run(0, "put", "truck/1/route", "Turin") // its append stores the commit index of the first put
	c.run(0, "wait")
	c.cluster.FindByName("voter-3").Kill()
	c.run(0, "log", "append", "truck/1/log", "third")
	c.run(0, "wait", "follower-1")
	c.killNodes("voter-1", "voter-2")
	// Without its history, voter-3 is as before its backfill.
	paths, err := filepath.Glob(filepath.Join(c.cluster.FindByName("voter-3").DataDirectory, "replica/log/*history*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.startNodes("voter-3")
	c.waitForStorage("voter-3")
	c.requireRecoveredEvents("follower-1")
}
