package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestLogEndsAreOrderedByTermAndThenByIndex(t *testing.T) {
	require.Positive(t, compareLogEnds(logEnd{term: 3, index: 5}, logEnd{term: 2, index: 9}))
	require.Positive(t, compareLogEnds(logEnd{term: 2, index: 6}, logEnd{term: 2, index: 5}))
	require.Positive(t, compareLogEnds(logEnd{index: 6, isLowerBound: true}, logEnd{term: 2, index: 5}))
}

func TestEarlierCopyOfAVoterIsReadOnlyOnceItsLossIsAccepted(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	voter := c.cluster.Nodes[0]
	replicaPath, earlierPath := filepath.Join(voter.DataDirectory, "replica"), t.TempDir()
	c.run(0, "put", "job/1", "done")
	require.NoError(t, voter.Stop())
	require.NoError(t, os.CopyFS(earlierPath, os.DirFS(replicaPath)))
	require.NoError(t, voter.Start())
	c.run(0, "put", "job/2", "done", "--retry-timeout", "1m")
	require.NoError(t, voter.Stop())
	require.NoError(t, os.RemoveAll(replicaPath))
	require.NoError(t, os.CopyFS(replicaPath, os.DirFS(earlierPath)))

	save := []string{"backup", "--from-node", voter.ConfigPath, filepath.Join(t.TempDir(), "file.backup")}
	c.requireFailure(1, "is an earlier copy", save...)
	c.requireFailure(1, "is an earlier copy",
		"restore", "--from-node", voter.ConfigPath, "--dir", filepath.Join(t.TempDir(), "restored"))
	require.NoError(t, os.Remove(filepath.Join(voter.DataDirectory, "replica.json")))
	c.run(0, save...)
}

func TestRestoreRefusesASurvivorWithAnOlderLog(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	older, newer, lost := c.cluster.Nodes[0], c.cluster.Nodes[1], c.cluster.Nodes[2]
	c.run(0, "put", "job/1", "done")
	c.run(0, "wait")
	require.NoError(t, older.Stop())
	c.run(0, "put", "job/2", "done", "--retry-timeout", "1m")
	lost.Kill()
	directory := filepath.Join(t.TempDir(), "restored")

	c.requireFailure(1, "Stop "+newer.Name+" and restore from it",
		"restore", "--from-node", older.ConfigPath, "--dir", directory)
	require.NoDirExists(t, directory)
	c.run(0, "restore", "--from-node", older.ConfigPath, "--ignore-other-survivors", "--dir", directory+"-older")

	require.NoError(t, newer.Stop())
	require.NoError(t, older.Start())
	require.Eventually(t, func() bool {
		status, err := older.Fetch(t.Context(), "/status")
		return err == nil && bytes.Contains(status, []byte("last_entry"))
	}, time.Minute, 20*time.Millisecond)
	var result restoreResult
	c.runJSON(0, &result, "restore", "--from-node", newer.ConfigPath, "--dir", directory)
	require.Equal(t, []string{older.Name}, result.Survivors.Compared)
	require.Equal(t, []string{lost.Name}, result.Survivors.NotCompared)
	require.EqualValues(t, 3, result.OldLogIndex)
}

func TestRestoreRefusesARemovedSurvivorWhileAMemberRuns(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	removed := c.cluster.Nodes[2]
	c.run(0, "put", "job/1", "done")
	c.run(0, "wait")
	require.NoError(t, removed.Stop())
	c.run(0, "member", "remove", removed.Name, "--force", "--retry-timeout", "1m")
	restore := []string{"restore", "--from-node", removed.ConfigPath, "--dir", filepath.Join(t.TempDir(), "restored")}
	c.requireFailure(1, "this node was removed", restore...)
	c.run(0, append(restore, "--ignore-other-survivors")...)
}

func TestRestoreKeepsALearnerAndARelayWithoutAddresses(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	directory := t.TempDir()
	file, restored := filepath.Join(directory, "file.backup"), filepath.Join(directory, "restored")
	keyPath := filepath.Join(directory, "learner.pem")
	learnerKey := identity.GeneratePrivateKey()
	require.NoError(t, learnerKey.Save(keyPath))
	c.run(0, "member", "add", "learner", "--role", "voter", "--key", learnerKey.Public().String())
	c.run(0, "member", "add", "relay", "--role", "relay", "--key", identity.GeneratePrivateKey().Public().String())
	c.run(0, "backup", file)
	stopNodes(t, c.cluster)
	c.run(0, "restore", "--from", file, "--keep-backup-members", "--dir", restored)

	c.configPath, _ = startRestoredCluster(t, restored, c.cluster, c.cluster.FilterByRole(membership.RoleVoter))
	c.run(0, "put", "job", "done")

	require.NoError(t, os.Rename(keyPath, filepath.Join(restored, "learner", node.KeyFileName)))
	learner, _ := c.start("node", "--config", filepath.Join(restored, "learner", node.NodeConfigName),
		"--http-address", "off", "--listen-address", "127.0.0.1:0", "--marker-file", filepath.Join(directory, "marker"))
	t.Cleanup(func() { _ = learner.Wait() })
	c.run(0, "wait", "learner", "--timeout", "2m")
}

func TestRestoreLearnsOfALaterFollowerFromARelay(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Relays: 1})
	survivor, relay := c.cluster.FindByName("follower-1"), c.cluster.FindByName("relay-1")
	c.run(0, "wait", survivor.Name)
	require.NoError(t, survivor.Stop())
	var list client.MemberList
	key := identity.GeneratePrivateKey().Public().String()
	c.runJSON(0, &list, "member", "add", "added", "--role=follower", "--key", key)
	waitForNodeStatus(t, relay, func(status node.Status) bool { return status.MembersVersion == list.Version })
	c.cluster.FindByName("voter-1").Kill()

	restore := []string{"restore", "--from-node", survivor.ConfigPath, "--dir", filepath.Join(t.TempDir(), "restored")}
	var result restoreResult
	c.runJSON(0, &result, append(restore, "--keep-backup-members")...)
	require.Contains(t, result.Survivors.NotCompared, "added")
}

// collectRefusalsAtSameLogEnd runs commands, which must fail, while voter-1 runs and the stopped follower-1 has its
// whole log. It returns their errors, and leaves both nodes stopped. A leader also logs entries by itself, such as its
// retention policy. One of those makes the follower the wrong survivor, so the step is then repeated.
func (c commandLine) collectRefusalsAtSameLogEnd(commands ...[]string) (refusals []string) {
	voter, follower := c.cluster.FindByName("voter-1"), c.cluster.FindByName("follower-1")
	for {
		require.NoError(c.t, follower.Start())
		c.run(0, "wait", follower.Name)
		require.NoError(c.t, follower.Stop())
		waitForNodeStatus(c.t, voter, func(status node.Status) bool { return status.OldestLogIndex > 0 })
		refusals = nil
		for _, arguments := range commands {
			_, stderr := c.run(exitFailure, arguments...)
			refusals = append(refusals, stderr)
		}
		require.NoError(c.t, voter.Stop())
		voterEnd, err := readStoppedLogEnd(voter.ConfigPath)
		require.NoError(c.t, err)
		followerEnd, err := readStoppedLogEnd(follower.ConfigPath)
		require.NoError(c.t, err)
		if voterEnd.index == followerEnd.index {
			return refusals
		}
		require.NoError(c.t, voter.Start())
	}
}

func TestRestoreNamesASurvivorWithOlderEvents(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	voter, follower := c.cluster.FindByName("voter-1"), c.cluster.FindByName("follower-1")
	require.NoError(t, follower.Stop())
	config, err := node.LoadConfig(follower.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	directory := t.TempDir()
	file, oldFile := filepath.Join(directory, "file.backup"), filepath.Join(directory, "old.backup")
	c.run(0, "backup", oldFile)
	for range 3 {
		c.run(0, "log", "append", "job", "done")
	}
	restore := []string{"restore", "--from-node", follower.ConfigPath, "--dir", filepath.Join(directory, "restored")}

	for _, stderr := range c.collectRefusalsAtSameLogEnd(restore, append(restore, "--events-from", oldFile)) {
		require.Contains(t, stderr, "the log of voter-1 begins at")
	}
	c.run(0, "backup", "--from-node", voter.ConfigPath, file)
	var result restoreResult
	c.runJSON(0, &result, append(restore, "--events-from", file)...)
	require.EqualValues(t, 3, result.Events.Count)
}

func TestRestoreFromASurvivorDoesNotReadmitARevokedKey(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Relays: 1})
	survivor, relay := c.cluster.FindByName("follower-1"), c.cluster.FindByName("relay-1")
	c.run(0, "wait", survivor.Name)
	require.NoError(t, survivor.Stop())
	var list client.MemberList
	c.runJSON(0, &list, "member", "remove", "client-b")
	waitForNodeStatus(t, relay, func(status node.Status) bool { return status.MembersVersion == list.Version })
	c.cluster.FindByName("voter-1").Kill()

	c.requireFailure(exitUsage, "remove client-b",
		"restore", "--from-node", survivor.ConfigPath, "--dir", filepath.Join(t.TempDir(), "restored"))
}

func TestRestoreRefusesAFileWithOnlySomeOlderEvents(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1}), t.TempDir()
	follower := c.cluster.FindByName("follower-1")
	require.NoError(t, follower.Stop())
	config, err := node.LoadConfig(follower.ConfigPath)
	require.NoError(t, err)
	appendEvents := func() {
		for range 3 {
			c.run(0, "log", "append", "job", "done")
		}
	}
	rejoinAndAppendEvents := func() {
		require.NoError(t, os.RemoveAll(config.DataDirectory))
		require.NoError(t, follower.Start())
		c.run(0, "wait", follower.Name)
		appendEvents()
		c.run(0, "wait", follower.Name)
		require.NoError(t, follower.Stop())
	}
	file := filepath.Join(directory, "partial.backup")
	appendEvents()
	rejoinAndAppendEvents()
	c.run(0, "backup", "--from-node", follower.ConfigPath, file)
	rejoinAndAppendEvents()

	refusals := c.collectRefusalsAtSameLogEnd([]string{
		"restore", "--from-node", follower.ConfigPath, "--events-from", file, "--dir", filepath.Join(directory, "restored"),
	})
	require.Contains(t, refusals[0], "the log of voter-1 begins at 2")
}

func TestRestoreRefusesAGapThatBeginsBeforeTheLastRestore(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1}), t.TempDir()
	file, restored := filepath.Join(directory, "file.backup"), filepath.Join(directory, "restored")
	for range 3 {
		c.run(0, "log", "append", "job", "done")
	}
	c.run(0, "backup", file)
	stopNodes(t, c.cluster)
	var result restoreResult
	c.runJSON(0, &result, "restore", "--from", file, "--keep-backup-members", "--dir", restored)
	c.configPath, _ = startRestoredCluster(t, restored, c.cluster, c.cluster.FilterByRole(membership.RoleVoter))
	followers := c.cluster.FilterByRole(membership.RoleFollower)
	_, stopFollower := startRestoredCluster(t, restored, c.cluster, followers)
	c.run(0, "wait", followers[0].Name)
	stopFollower()

	checkSurvivor := func(survivor *backup.Replica, config *node.Config) error {
		comparison, err := compareSurvivors(t.Context(), &restoreOptions{}, config, survivor)
		require.NoError(t, err)
		checkRanges := func(ranges ...backup.IndexRange) error {
			ranges = append(ranges, backup.IndexRange{First: result.LogIndex, Last: result.LogIndex})
			return comparison.checkNoOlderEvents(&backup.EventSummary{Ranges: ranges})
		}
		const expected = "the log of voter-1 begins at 2"
		require.NoError(t, checkRanges(backup.IndexRange{First: 2, Last: 4}))
		require.ErrorContains(t, checkRanges(backup.IndexRange{First: 2, Last: 3}), expected)
		err = checkRanges(backup.IndexRange{First: 2, Last: 2}, backup.IndexRange{First: 4, Last: 4})
		require.ErrorContains(t, err, expected)
		return nil
	}
	_, err := useStoppedNode(node.GetConfigPath(restored, &followers[0].Member), checkSurvivor)
	require.NoError(t, err)
}

func TestVoterWithoutAQuorumConfirmsTheGapOfARestore(t *testing.T) {
	c, directory := startCommandLine(t, devcluster.Options{Voters: 3}), t.TempDir()
	file, restored := filepath.Join(directory, "file.backup"), filepath.Join(directory, "restored")
	c.run(0, "log", "append", "job", "done")
	c.run(0, "backup", file)
	stopNodes(t, c.cluster)
	var result restoreResult
	c.runJSON(0, &result, "restore", "--from", file, "--keep-backup-members", "--dir", restored)
	configPath, stopVoters := startRestoredCluster(t, restored, c.cluster, c.cluster.Nodes)
	c.configPath = configPath
	c.run(0, "wait")
	stopVoters()
	startRestoredCluster(t, restored, c.cluster, c.cluster.Nodes[:1])

	config, err := loadClientConfig(configPath)
	require.NoError(t, err)
	isCompacted := func(logIndex uint64) bool {
		return isCompactedOnNode(t.Context(), config, c.cluster.Nodes[0].Key, logIndex)
	}
	require.Eventually(t, func() bool { return isCompacted(result.LogIndex - 1) }, 30*time.Second, 100*time.Millisecond)
	require.False(t, isCompacted(result.OldLogIndex))
}

func TestRestoreRefusesABackupThatIsOlderThanAFollower(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, Relays: 1})
	file, follower := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("follower-1")
	c.run(0, "backup", file)
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait", follower.Name)
	c.cluster.FindByName("voter-1").Kill()

	restore := []string{"restore", "--from", file, "--dir", file + ".restored"}
	c.requireFailure(1, "follower-1 (term", append(restore, "--config", c.configPath)...)
	require.NoError(t, follower.Stop())
	restore = append(restore, "--members-from-node", follower.ConfigPath)
	c.requireFailure(1, "has a newer log than the backup", restore...)
	c.run(0, append(restore, "--ignore-other-survivors")...)
}
