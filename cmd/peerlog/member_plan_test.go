package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestMemberFilesCanBeRepeatedAndShowTheirChanges(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	path, key := filepath.Join(directory, "members.toml"), identity.GeneratePrivateKey().Public()
	writeMembers := func(entries string) {
		require.NoError(t, os.WriteFile(path, []byte("members = ["+entries+"]"), 0o600))
	}
	const first = `{name = "truck-1", role = "leaf", read = ["truck/1/", "depot/"]},`
	second := fmt.Sprintf(`{name = "truck-2", role = "leaf", key = "%s", read = ["truck/2/"]`, key)
	add := []string{"member", "add", "--file", path, "--dir", directory}

	writeMembers(first)
	c.requireOutput(`add truck-1: role leaf, grants read="truck/1/" read="depot/"`+"\n", append(add, "--dry-run")...)
	require.NoDirExists(t, filepath.Join(directory, "truck-1"))
	c.run(0, add...)
	c.requireOutput("added 0; the member list is at version 2\n", add...)
	firstConfig := filepath.Join(directory, "truck-1", node.NodeConfigName)
	require.NoError(t, os.Remove(firstConfig))
	writeMembers(first + second + "}")
	stdout, stderr := c.run(0, add...)
	require.Contains(t, stdout, "added 1;")
	require.Contains(t, stderr, "add truck-2: ")
	require.FileExists(t, firstConfig)

	writeMembers(second + `, site = "B"}`)
	c.requireFailure(exitNotApplied, "truck-2 is a member already, and differs: site none -> B", add...)
	c.requireOutput("update truck-2: site none -> B\n", "member", "update", "--file", path, "--dry-run")
	c.requireOutput("updated 1; the member list is at version 4\n", "member", "update", "--file", path)
	c.requireOutput("updated 0; the member list is at version 4\n", "member", "update", "--file", path)

	withoutGrants := fmt.Sprintf(`{name = "truck-2", role = "leaf", key = "%s", site = "C"`, key)
	writeMembers(withoutGrants + "}")
	c.requireFailure(exitUsage, "the entry of truck-2 omits read", "member", "update", "--file", path)
	writeMembers(withoutGrants + ", read = []}")
	c.run(0, "member", "update", "--file", path)
}

func TestMemberUpdateReadsItsFileFromAPipe(t *testing.T) {
	c, key := startCommandLine(t, devcluster.Options{Voters: 1}), identity.GeneratePrivateKey().Public().String()
	c.run(0, "member", "add", "truck", "--role", "leaf", "--key", key, "--read", "truck/")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = fmt.Fprintf(writer, `members = [{name = "truck", role = "leaf", key = "%s", read = ["depot/"]}]`, key)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	path := fmt.Sprint("/dev/fd/", reader.Fd())
	require.Contains(t, checkCommand(t, 0, "member", "update", "--config", c.configPath, "--file", path), "updated 1;")
}

func TestLastAdminIsKeptUnlessForced(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "member", "remove", "client-b", "client-c")
	c.requireFailure(exitNotApplied, "would leave no admin", "member", "remove", "client-a")
	c.requireFailure(exitNotApplied, "would leave no admin", "member", "update", "client-a", "--admin=false")
	c.run(0, "member", "update", "client-a", "--admin=false", "--force")
}
