package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestBackupKeepsAFileThatAppearsDuringTheDownload(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	keyed, seeds, err := startClientTransport(config)
	require.NoError(t, err)
	defer keyed.Close()
	path := filepath.Join(t.TempDir(), "today.backup")
	request := backup.Request{ClusterID: config.ClusterID, Node: seeds[0]}
	request.OnProgress = func(int64, int64) { require.NoError(t, os.WriteFile(path, []byte("newer"), 0o600)) }

	require.ErrorIs(t, disk.WriteNewFile(path, func(file io.Writer) error {
		_, err := backup.Download(t.Context(), keyed, request, file)
		return err
	}), os.ErrExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "newer", string(content))
}

func TestLocalBackupAndPingOfAFollowerNeedNoVoter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	c.run(0, "wait", "follower-1")
	c.cluster.FindByName("voter-1").Kill()
	c.run(0, "backup", "--local", "--node", "follower-1", filepath.Join(t.TempDir(), "local.backup"))
	c.run(0, "ping", "follower-1")
}
