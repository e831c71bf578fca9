package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestRestoreDoesNotReadmitARevokedKey(t *testing.T) {
	t.Setenv(configVariable, "")
	old := clustertest.Start(t, devcluster.Options{Voters: 1, Followers: 1})
	directory, config := t.TempDir(), "--config="+old.GetClientConfigPath("A")
	file, follower := filepath.Join(directory, "file.backup"), old.FilterByRole(membership.RoleFollower)[0]
	stolenKey := identity.GeneratePrivateKey().Public().String()
	checkCommand(t, 0, "member", "add", config, "stolen", "--role=client", "--read=", "--key", stolenKey)
	checkCommand(t, 0, "backup", config, file)
	checkCommand(t, 0, "member", "remove", config, "stolen")
	checkCommand(t, 0, "wait", config, follower.Name)

	restore := func(expectedCode int, arguments ...string) (output string, hasStolen bool) {
		restored := filepath.Join(t.TempDir(), "restored")
		output = checkCommand(t, expectedCode, append(arguments, "restore", "--from", file, "--dir", restored,
			"--ignore-other-survivors")...)
		_, err := os.Stat(filepath.Join(restored, "stolen"))
		return output, err == nil
	}
	output, _ := restore(exitUsage)
	require.Contains(t, output, "Choose the members")

	output, hasStolen := restore(0, config)
	require.Contains(t, output, "remove stolen: role client, key "+stolenKey)
	require.False(t, hasStolen)

	other, err := client.LoadConfig(old.GetClientConfigPath("A"))
	require.NoError(t, err)
	other.ClusterID = identity.NewClusterID()
	require.NoError(t, other.Save(filepath.Join(directory, "other.toml")))
	output, _ = restore(exitUsage, "--config="+filepath.Join(directory, "other.toml"))
	require.Contains(t, output, "the data is from cluster")

	stopNodes(t, old)
	output, _ = restore(exitUsage, config)
	require.Contains(t, output, "no voter or follower of the old cluster answered")

	_, hasStolen = restore(0, "--members-from-node="+follower.ConfigPath)
	require.False(t, hasStolen)
	_, hasStolen = restore(0, "--keep-backup-members=true")
	require.True(t, hasStolen)
}

func TestRestoreNamesARestartedVoterWithANewerMemberList(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	file, survivor := filepath.Join(t.TempDir(), "file.backup"), c.cluster.Nodes[0]
	c.run(0, "backup", file)
	c.run(0, "member", "add", "added", "--role=client", "--key", identity.GeneratePrivateKey().Public().String())
	c.run(0, "put", "job", "done")
	c.run(0, "wait")
	c.cluster.Nodes[1].Kill()
	c.cluster.Nodes[2].Kill()
	require.NoError(t, survivor.Stop())
	// A missing marker file stands for a reboot.
	require.NoError(t, survivor.UpdateConfig(func(config *node.Config) { config.MarkerFile = file + ".marker" }))
	require.NoError(t, survivor.Start())
	require.Eventually(t, func() bool {
		status, err := survivor.Fetch(t.Context(), "/status")
		return err == nil && bytes.Contains(status, []byte("last_entry"))
	}, time.Minute, 20*time.Millisecond)

	c.requireFailure(exitUsage, survivor.Name+" has the newest member list",
		"restore", "--from", file, "--config", c.configPath, "--dir", file+".restored")
}

func waitForNodeStatus(t *testing.T, member *devcluster.Node, isExpected func(node.Status) bool) {
	require.Eventually(t, func() bool {
		status, err := member.Fetch(t.Context(), "/status")
		var decoded node.Status
		return err == nil && json.Unmarshal(status, &decoded) == nil && isExpected(decoded)
	}, time.Minute, 20*time.Millisecond)
}

func TestRestoreRefusesAListThatIsOlderThanThatOfARelay(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Relays: 1})
	file, follower := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("follower-1")
	c.run(0, "backup", file)
	c.run(0, "wait", follower.Name)
	require.NoError(t, follower.Stop())
	var list client.MemberList
	key := identity.GeneratePrivateKey().Public().String()
	c.runJSON(0, &list, "member", "add", "added", "--role=client", "--key", key)
	relay := c.cluster.FindByName("relay-1")
	waitForNodeStatus(t, relay, func(status node.Status) bool { return status.MembersVersion == list.Version })
	c.cluster.FindByName("voter-1").Kill()
	require.NoError(t, follower.Start())

	c.requireFailure(exitUsage, fmt.Sprint("a relay or a voter has reported version ", list.Version),
		"restore", "--from", file, "--config", c.configPath, "--dir", file+".restored")
}

func TestRestoreRefusesAListThatIsOlderThanThatOfAFollower(t *testing.T) {
	older, err := membership.NewList([]membership.Member{{Name: "a", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	answers := []memberSource{
		{origin: "depot", role: membership.RoleFollower, list: older, lastVersion: older.Version() + 1},
		{origin: "voter", role: membership.RoleVoter, list: older, lastVersion: older.Version()},
	}
	require.Equal(t, "voter", selectMembers(answers).origin)
	require.ErrorContains(t, checkNoNewerMembers(older.Version(), answers, 0), "depot has the newest member list")
	require.NoError(t, checkNoNewerMembers(older.Version(), answers[1:], older.Version()))
}

func TestRestoreIgnoresAMemberChangeThatALaterLeaderReplaced(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "put", "job", "done")
	stopNodes(t, c.cluster)
	configPath := c.cluster.Nodes[0].ConfigPath
	var last store.Position
	var appliedVersion uint64
	clusterID, err := useStoppedNode(configPath, func(replica *backup.Replica, _ *node.Config) error {
		applied := replica.Store.Members()
		added := membership.Member{Name: "added", Key: identity.Key{1}, Role: membership.RoleClient}
		uncommitted, err := applied.Replace(append(slices.Clone(applied.Members()), added))
		require.NoError(t, err)
		appliedVersion = applied.Version()
		commitIndex, term := replica.Log.Last()
		last = store.Position{RaftIndex: commitIndex + 1, Term: term}
		entry := wal.Entry{Index: last.RaftIndex, Term: term, Data: (&record.Batch{Members: uncommitted}).Encode()}
		require.NoError(t, replica.Log.Append([]wal.Entry{entry}, wal.HardState{Term: term, Commit: commitIndex}))
		return replica.Log.Sync()
	})
	require.NoError(t, err)

	for backupTerm, expected := range map[uint64]uint64{last.Term: appliedVersion + 1, last.Term + 1: appliedVersion} {
		found, err := readStoppedMembers(configPath, clusterID, store.Position{RaftIndex: last.RaftIndex, Term: backupTerm})
		require.NoError(t, err)
		require.Equal(t, expected, found.list.Version())
	}
}

func TestRestoreDoesNotAdviseAMemberListThatNeverCommitted(t *testing.T) {
	answers := []memberSource{
		{origin: "former-leader", lastVersion: 3, end: logEnd{term: 1, index: 9}},
		{origin: "depot", lastVersion: 2, end: logEnd{term: 2, index: 8}},
	}
	require.ErrorContains(t, checkNoNewerMembers(1, answers, 0), "depot has the newest member list")
	require.NoError(t, checkNoNewerMembers(2, answers, 0))
}

func TestRestoreChecksTheRelaysForEveryMemberSource(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Relays: 1})
	survivor, relay := c.cluster.FindByName("follower-1"), c.cluster.FindByName("relay-1")
	file := filepath.Join(t.TempDir(), "file.backup")
	c.run(0, "backup", file)
	c.run(0, "wait", survivor.Name)
	require.NoError(t, survivor.Stop())
	var list client.MemberList
	c.runJSON(0, &list, "member", "remove", "client-b")
	waitForNodeStatus(t, relay, func(status node.Status) bool { return status.MembersVersion == list.Version })
	c.cluster.FindByName("voter-1").Kill()

	for _, arguments := range [][]string{
		{"--from-node", survivor.ConfigPath, "--ignore-other-survivors=true"},
		{"--from", file, "--members-from-node", survivor.ConfigPath},
	} {
		arguments = append(arguments, "restore", "--dir", filepath.Join(t.TempDir(), "restored"))
		require.Contains(t, checkCommand(t, exitUsage, arguments...), "remove client-b")
	}
}

func TestRestoreSkipsAClientConfigWithNoKeyFile(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Relays: 1})
	voter := c.cluster.FindByName("voter-1")
	c.run(0, "put", "key", "value")
	require.NoError(t, voter.Stop())
	config, err := loadClientConfig(c.configPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(config.KeyFile))
	c.run(0, "restore", "--from-node", voter.ConfigPath, "--dir", filepath.Join(t.TempDir(), "restored"))
}
