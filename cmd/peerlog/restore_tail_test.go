package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestRestoreRefusesAFollowerWhoseLastSectorIsZero(t *testing.T) {
	const sectorBytes = 512
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	survivor := c.cluster.FindByName("follower-1")
	c.run(0, "put", "route", "Lyon")
	c.run(0, "wait")
	c.run(0, "put", "last-key", "Marseille")
	c.run(0, "wait")
	c.cluster.FindByName("voter-1").Kill()
	survivor.Kill()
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
	arguments := []string{"restore", "--from-node", survivor.ConfigPath, "--ignore-other-survivors",
		"--dir", filepath.Join(t.TempDir(), "restored")}
	c.requireFailure(1, "the last writes may be lost", arguments...)
	c.run(0, append(arguments, "--accept-damage")...)
}

func TestRestoreStatesThatTheClientHasSeenALaterMemberList(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	survivor := c.cluster.FindByName("follower-1")
	c.run(0, "wait")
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
