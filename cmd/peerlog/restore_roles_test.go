package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
)

func TestMemberConfigHasTheRolesOfARestoreAfterAReplacement(t *testing.T) {
	c := startWithStandby(t)
	c.replaceFirstVoter()
	file, restored := filepath.Join(t.TempDir(), "file.backup"), filepath.Join(t.TempDir(), "restored")
	c.run(0, "backup", file)
	c.killNodes("voter-2", "voter-3", "feed-server-1")
	c.run(0, "restore", "--from", file, "--keep-backup-members", "--ignore-other-survivors", "--dir", restored)

	configPath, _ := startRestoredCluster(t, restored, c.cluster, c.cluster.Nodes)
	config := "--config=" + configPath
	checkCommand(t, 0, "put", config, "next", "Bern")
	for _, name := range []string{"feed-server-1", "voter-1"} {
		checkCommand(t, 0, "wait", config, name)
		require.Equal(t, "Turin\n", checkCommand(t, 0, "get", config, "route", "--node", name))

		printedPath := filepath.Join(t.TempDir(), "node.toml")
		require.NoError(t, os.WriteFile(printedPath, []byte(checkCommand(t, 0, "member", "config", config, name)), 0o600))
		printed, err := node.LoadConfig(printedPath)
		require.NoError(t, err)
		written, err := node.LoadConfig(node.GetConfigPath(restored, &c.cluster.FindByName(name).Member))
		require.NoError(t, err)
		require.Equal(t, written.Role, printed.Role, name)
	}
}
