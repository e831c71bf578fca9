package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func listMemberNames(list client.MemberList) (names []string) {
	for _, member := range list.Members {
		names = append(names, member.Name)
	}
	return names
}

func TestNarrowClientListsOnlyItsOwnTruck(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 2})
	directory := t.TempDir()
	c.run(0, "member", "add", "navigator", "--role=client", "--read=truck/1/", "--dir", directory)
	c.run(0, "wait", "leaf-1")
	narrow := "--config=" + filepath.Join(directory, "navigator", "client.toml")
	for _, arguments := range [][]string{{narrow}, {narrow, "--node=leaf-1"}, {"--node=leaf-1", "--local"}} {
		var list client.MemberList
		c.runJSON(0, &list, append([]string{"member", "list"}, arguments...)...)
		require.True(t, list.IsPartial, arguments)
		require.Subset(t, listMemberNames(list), []string{"voter-1", "leaf-1", "navigator"}, arguments)
		require.NotContains(t, listMemberNames(list), "leaf-2", arguments)
	}
	var whole client.MemberList
	c.runJSON(0, &whole, "member", "list", "--node=leaf-1")
	require.False(t, whole.IsPartial)
	require.Contains(t, listMemberNames(whole), "leaf-2")

	// Neither may take the omitted members for removed ones.
	backupPath, listPath := filepath.Join(directory, "file.backup"), filepath.Join(directory, "members.json")
	c.run(0, "backup", backupPath)
	c.requireFailure(exitUsage, "may list only some of the members",
		"restore", narrow, "--from", backupPath, "--dir", filepath.Join(directory, "restored"), "--ignore-other-survivors")
	partial, _ := c.run(0, "member", "list", narrow, "--json")
	require.NoError(t, os.WriteFile(listPath, []byte(partial), 0o600))
	c.requireFailure(1, "the file may omit members", "member", "update", "--file", listPath)
}

func TestLargeListWaitsForEveryFollower(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	directory := t.TempDir()
	writeClients := func(prefix string) string {
		var list client.MemberList
		for number := range membership.MaxVersion2Members / 2 {
			name := fmt.Sprint(prefix, number)
			member := client.Member{Name: name, Key: sha256.Sum256([]byte(name)), Role: client.RoleClient}
			list.Members = append(list.Members, member)
		}
		content, err := json.Marshal(list)
		require.NoError(t, err)
		path := filepath.Join(directory, prefix+".json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	c.run(0, "member", "add", "absent", "--role=follower", "--dir", directory)
	c.run(0, "member", "add", "--file", writeClients("a"))
	secondPath := writeClients("b")
	c.requireFailure(exitNotApplied, ": absent does not answer; upgrade", "member", "add", "--file", secondPath)
	c.run(0, "member", "remove", "absent")
	c.run(0, "member", "add", "--file", secondPath)

	c.run(0, "member", "add", "late", "--role=client", "--dir", directory)
	require.FileExists(t, filepath.Join(directory, "late", "client.toml"))
	c.run(0, "wait", "follower-1")
	var list client.MemberList
	c.runJSON(0, &list, "member", "list", "--node=follower-1", "--local")
	require.Greater(t, len(list.Members), membership.MaxVersion2Members)
	require.Equal(t, "late", list.Members[len(list.Members)-1].Name)
}
