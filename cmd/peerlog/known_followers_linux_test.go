package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRestoreComparesAFollowerThatOnlyTheAdminKnows(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	survivor, directory := c.cluster.FindByName("follower-1"), t.TempDir()
	file := filepath.Join(directory, "file.backup")
	c.run(0, "backup", file)
	c.run(0, "wait", survivor.Name)
	require.NoError(t, survivor.Stop())
	c.run(0, "member", "add", "added", "--role=follower", "--address", reserveAddress(t), "--dir", directory)
	added, _ := c.start("node", "--config", filepath.Join(directory, "added", node.NodeConfigName),
		"--http-address", "off", "--marker-file", filepath.Join(directory, "marker"))
	t.Cleanup(func() { _ = added.Wait() })
	c.run(0, "put", "route", "Marseille")
	c.run(0, "get", "route", "--node", "added", "--retry-timeout", "1m")
	c.cluster.FindByName("voter-1").Kill()

	restore := []string{"restore", "--keep-backup-members", "--dir", filepath.Join(directory, "restored")}
	c.requireFailure(1, "has a newer log than this node", append(restore, "--from-node", survivor.ConfigPath)...)
	c.requireFailure(1, "has a newer log than the backup", append(restore, "--from", file)...)
}
