package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/store"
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

// listFenceEpochs returns the epochs of the write fences in a backup of the cluster, which are its 'g' system keys.
func (c commandLine) listFenceEpochs() (epochs []uint64) {
	path := filepath.Join(c.t.TempDir(), "file.backup")
	c.run(0, "backup", path)
	file, err := os.Open(path)
	require.NoError(c.t, err)
	defer file.Close()
	replica, err := backup.OpenReplica(vfs.NewMem(), "log", "state")
	require.NoError(c.t, err)
	defer replica.Close()
	_, err = replica.LoadFile(c.t.Context(), file)
	require.NoError(c.t, err)
	query := store.Query{Space: store.SpaceSystem}
	require.NoError(c.t, replica.Store.Scan([]byte("g"), []byte("h"), query, func(fence record.KeyValue) bool {
		epochs = append(epochs, wire.NewDecoder(fence.Value).ReadUint())
		return true
	}))
	return epochs
}

func TestCommandsThatChangeNothingFenceAnInterruptedWrite(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	fencePath := string(transport.NewClientCache(config.PeerCacheFile, config.KeyFile, config.ClusterID)) + ".fence"
	path, key := filepath.Join(t.TempDir(), "members.toml"), identity.GeneratePrivateKey().Public()
	content := fmt.Appendf(nil, `members = [{name = "app", role = "client", key = "%s", read = ["t/"]}]`, key)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	c.run(0, "member", "add", "--file", path)

	for index, arguments := range [][]string{
		{"member", "update", "app", "--clear", "write"},
		{"member", "add", "--file", path},
		{"undo", "t/key", "--from-index", "2"},
	} {
		epoch := uint64(index + 1)
		require.NoError(t, os.WriteFile(fencePath, fmt.Appendln(nil, epoch), 0o600))
		c.run(0, arguments...)
		require.Equal(t, []uint64{epoch}, c.listFenceEpochs(), "peerlog %q", arguments)
	}
}

func TestMemberCommandWithNoDiffRecordsItsRequestID(t *testing.T) {
	c, path := startCommandLine(t, devcluster.Options{Voters: 1}), filepath.Join(t.TempDir(), "members.toml")
	content := fmt.Appendf(nil, `members = [{name = "app", role = "client", key = "%s", write = ["t/"]}]`,
		identity.GeneratePrivateKey().Public())
	require.NoError(t, os.WriteFile(path, content, 0o600))
	c.run(0, "member", "add", "--file", path, "--request-id", "add-1")
	c.run(0, "member", "add", "--file", path, "--request-id", "add-1")
	c.run(0, "member", "add", "--file", path, "--request-id", "add-2")

	grant := []string{"member", "update", "app", "--write", "t/", "--request-id", "grant"}
	c.run(0, grant...)
	c.run(0, "put", "key", "value", "--request-id", "put-1")
	c.requireFailure(exitRequestIDConflict, "put-1", "member", "add", "--file", path, "--request-id=put-1")
	c.run(0, "member", "update", "app", "--clear", "write")
	output, _ := c.run(0, grant...)
	require.Contains(t, output, "updated earlier")
	c.requireFailure(exitRequestIDConflict, "put-1", "member", "update", "app", "--clear=write", "--request-id=put-1")
	members, _ := c.run(0, "member", "list")
	require.NotContains(t, members, `write="t/"`)

	c.run(0, "member", "remove", "app")
	for _, id := range []string{"add-1", "add-2"} {
		output, _ = c.run(0, "member", "add", "--file", path, "--request-id", id)
		require.Contains(t, output, "added earlier")
	}
	members, _ = c.run(0, "member", "list")
	require.NotContains(t, members, "app")
}

func TestRepeatedMemberUpdateNeedsTheSameInput(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "member", "add", "app", "--role", "client", "--key", identity.GeneratePrivateKey().Public().String())
	update := []string{"member", "update", "app", "--write", "t/", "--request-id", "grant"}
	c.requireOutput("updated 1; the member list is at version 3\n", update...)
	for _, flag := range []string{"--force", "--end-leases", "--admin=false", "--write=u/", "--clear=read"} {
		c.requireFailure(exitRequestIDConflict, "grant", append(update, flag)...)
	}
	c.run(0, "member", "update", "app", "--site", "B")
	c.requireOutput("updated earlier; that left the member list at version 3\n", update...)
}

func TestRepeatedMemberAddWritesNoConfigForAnotherKey(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	add := []string{"member", "add", "app", "--role", "client", "--request-id", "add", "--dir"}
	c.run(0, append(add, t.TempDir())...)
	c.requireFailure(exitRequestIDConflict, "has added app with the key", append(add, directory)...)
	require.NoFileExists(t, filepath.Join(directory, "app", node.ClientConfigName))
}

func TestNewKeyKeepsTheLeasedKeysUnlessTheyAreToEnd(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	c.run(0, "member", "add", "app", "--role", "client", "--read", "t/", "--write", "t/", "--dir", directory)
	app := c
	app.configPath = filepath.Join(directory, "app", node.ClientConfigName)
	output, _ := app.run(0, "lease", "grant", "24h")
	lease := strings.TrimSpace(output)
	put := []string{"put", "t/route", "Lyon", "--lease", lease, "--request-id", "put-1"}
	app.run(0, put...)

	keyPath, key := filepath.Join(directory, "app", node.KeyFileName), identity.GeneratePrivateKey()
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, key.Save(keyPath))
	_, notes := c.run(0, "member", "update", "app", "--key", key.Public().String())
	require.Contains(t, notes, "the leases of app pass to the new key")
	app.run(0, "lease", "renew", lease)
	_, notes = app.run(0, put...)
	require.Contains(t, notes, "nothing changed")
	app.run(0, "get", "t/route")

	c.run(0, "member", "update", "app", "--key", identity.GeneratePrivateKey().Public().String(), "--end-leases")
	c.run(exitNoMatch, "get", "t/route")
}

func TestMemberListInJSONCanBeFedBack(t *testing.T) {
	c, path := startCommandLine(t, devcluster.Options{Voters: 1}), filepath.Join(t.TempDir(), "members.json")
	key := identity.GeneratePrivateKey().Public().String()
	c.run(0, "member", "add", "app", "--role", "client", "--key", key, "--read", "\xff/", "--read", "a&b/")
	before, _ := c.run(0, "member", "list")
	listed, _ := c.run(0, "member", "list", "--json")
	require.NoError(t, os.WriteFile(path, []byte(listed), 0o600))

	c.requireOutput("updated 0; the member list is at version 2\n", "member", "update", "--file", path)
	c.run(0, "member", "remove", "app")
	c.run(0, "member", "add", "--file", path)
	c.requireOutput(before, "member", "list")
}
