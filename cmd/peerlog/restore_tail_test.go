package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// killAfterLastPut returns survivorName once it has applied "last-key". The other nodes are gone.
func killAfterLastPut(t *testing.T, survivorName string, isIdle bool) (commandLine, *devcluster.Node) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	survivor := c.cluster.FindByName(survivorName)
	c.run(0, "put", "route", "Lyon")
	c.run(0, "wait", survivor.Name)
	c.run(0, "put", "last-key", "Marseille")
	c.run(0, "wait", survivor.Name)
	if isIdle {
		waitForNodeStatus(t, survivor, func(status node.Status) bool {
			content, _ := os.ReadFile(filepath.Join(survivor.DataDirectory, "log-end.json"))
			return bytes.Contains(content, fmt.Appendf(nil, `"index":%d}`, status.LastEntry.RaftIndex))
		})
	}
	for _, killed := range c.cluster.Nodes {
		killed.Kill()
	}
	return c, survivor
}

func zeroLastPut(t *testing.T, survivor *devcluster.Node) {
	const sectorBytes = 512
	paths, err := filepath.Glob(filepath.Join(survivor.DataDirectory, "replica", "log", "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, []byte("last-key")); offset >= 0 {
			clear(content[offset/sectorBytes*sectorBytes:])
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestRestoreRefusesAFollowerWhoseLastSectorIsZero(t *testing.T) {
	for name, isRebooted := range map[string]bool{"with its marker": false, "after a reboot": true} {
		t.Run(name, func(t *testing.T) {
			c, survivor := killAfterLastPut(t, "follower-1", isRebooted)
			zeroLastPut(t, survivor)
			config, err := node.LoadConfig(survivor.ConfigPath)
			require.NoError(t, err)
			if isRebooted {
				require.NoError(t, os.Remove(config.MarkerFile))
			} else {
				require.NoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "log-end.json")))
			}
			save := []string{"backup", "--from-node", survivor.ConfigPath, filepath.Join(t.TempDir(), "file.backup")}
			c.requireFailure(1, "to accept the loss of the last writes, delete", save...)
			arguments := []string{"restore", "--from-node", survivor.ConfigPath, "--ignore-other-survivors",
				"--dir", filepath.Join(t.TempDir(), "restored")}
			c.requireFailure(1, "the last writes may be lost", arguments...)
			c.run(0, append(arguments, "--accept-damage")...)
			require.NoError(t, os.Remove(filepath.Join(survivor.DataDirectory, "replica.json")))
			c.run(0, save...)
		})
	}
}

func TestRestoreStatesThatTheClientHasSeenALaterMemberList(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	survivor := c.cluster.FindByName("follower-1")
	c.run(0, "wait", survivor.Name)
	require.NoError(t, survivor.Stop())
	var list client.MemberList
	key := identity.GeneratePrivateKey().Public().String()
	c.runJSON(0, &list, "member", "add", "added", "--role=follower", "--key", key)
	c.run(0, "wait", "voter-1") // it stores the version in the peer cache
	c.cluster.FindByName("voter-1").Kill()

	var result restoreResult
	c.runJSON(0, &result, "restore", "--from-node", survivor.ConfigPath, "--keep-backup-members",
		"--dir", filepath.Join(t.TempDir(), "restored"))
	require.Equal(t, list.Version, result.Survivors.LaterMembersVersion)
}
