package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/recoverer"
)

// listAddresses lets `peerlog recover` reach a follower that has not connected to a restarted voter yet.
func listAddresses(member *membership.Member, config *node.Config) {
	member.Addresses = config.AdvertiseAddresses
}

// eraseNode stops the node called name, and deletes its data.
func (c commandLine) eraseNode(name string) {
	erased := c.cluster.FindByName(name)
	erased.Kill()
	require.NoError(c.t, os.RemoveAll(erased.DataDirectory))
}

// requireRecoveredEvents makes voter-3 a successor, which must continue the log of source and hold the three events.
func (c commandLine) requireRecoveredEvents(source string) {
	var proposal recoverer.Proposal
	c.runJSON(0, &proposal, "recover", "--yes", "--stopped=voter-1,voter-2")
	require.Equal(c.t, source, proposal.Source)
	c.run(0, "wait")
	stdout, _ := c.run(0, "backup", filepath.Join(c.t.TempDir(), "file.backup"))
	require.Contains(c.t, stdout, "appended events: 3,")
}

func TestRecoverCopiesEventsThatTheNewestFollowerLacks(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 2, ConfigureNode: listAddresses})
	c.run(0, "log", "append", "truck/1/log", "first")
	c.run(0, "wait")
	c.cluster.FindByName("voter-3").Kill()
	c.eraseNode("follower-2")
	c.run(0, "log", "append", "truck/1/log", "second") // of the survivors, only follower-1 has it
	c.run(0, "put", "truck/1/route", "Turin")
	c.startNodes("follower-2")
	c.run(0, "wait", "follower-1", "follower-2")
	c.cluster.FindByName("follower-1").Kill()
	c.run(0, "log", "append", "truck/1/log", "third")
	c.run(0, "wait", "follower-2")
	c.killNodes("voter-1", "voter-2")
	c.cluster.FindByName("follower-2").Kill() // otherwise follower-1 could copy the third event from it
	c.startNodes("voter-3", "follower-1")
	c.waitForStorage("voter-3")
	c.waitForStorage("follower-1")
	c.startNodes("follower-2")
	c.waitForStorage("follower-2")
	c.requireRecoveredEvents("follower-2")
}

func TestRecoverCopiesEventsThatTheNewestVoterLacks(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, ConfigureNode: listAddresses})
	c.run(0, "log", "append", "truck/1/log", "first")
	c.run(0, "log", "append", "truck/1/log", "second")
	c.eraseNode("voter-3")
	c.startNodes("voter-3")
	c.run(0, "wait")
	c.run(0, "log", "append", "truck/1/log", "third")
	c.run(0, "wait", "voter-3", "follower-1")
	c.killNodes("voter-1", "voter-2", "voter-3")
	// Without its history segments, voter-3 is as before its backfill.
	paths, err := filepath.Glob(filepath.Join(c.cluster.FindByName("voter-3").DataDirectory, "replica/log/*.history"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.startNodes("voter-3")
	c.waitForStorage("voter-3")
	c.requireRecoveredEvents("voter-3")
}

func TestRecoverAsksTheFollowersOfTheBackup(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1, ConfigureNode: listAddresses})
	file, voter := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("voter-1")
	c.run(0, "backup", file)
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait", "follower-1")
	c.killNodes(voter.Name)
	c.eraseNode(voter.Name)
	c.startNodes(voter.Name)
	c.waitForStorage(voter.Name)
	arguments := []string{"recover", "--dry-run", "--as-voter", voter.ConfigPath}
	c.requireFailure(exitUsage, "If a follower survives, add it to the seeds", arguments...)
	arguments = append(arguments, "--from", file, "--keep-backup-members")
	c.requireFailure(1, "these nodes have newer data: follower-1", arguments...)
}

func TestRecoverKeepsTheEventsBeforeALostRange(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, ConfigureNode: listAddresses})
	c.run(0, "log", "append", "truck/1/log", "first")
	c.run(0, "wait")
	c.run(0, "put", "truck/1/route", "Lyon") // its append stores the commit index of the event
	c.run(0, "wait")
	c.cluster.FindByName("voter-3").Kill()
	c.eraseNode("follower-1")
	c.run(0, "log", "append", "truck/1/log", "lost") // no survivor has it
	c.run(0, "put", "truck/1/route", "Turin")
	c.startNodes("follower-1")
	c.run(0, "wait", "follower-1")
	c.run(0, "log", "append", "truck/1/log", "third")
	c.run(0, "wait", "follower-1")
	c.killNodes("voter-1", "voter-2")
	c.startNodes("voter-3")
	c.waitForStorage("voter-3")
	directory := t.TempDir()
	c.run(0, "recover", "--yes", "--stopped=voter-1,voter-2")
	c.waitForOutput(`"settled": ?true`, "retention", "show", "--json")
	c.run(0, "wait")
	stdout, _ := c.run(0, "backup", filepath.Join(directory, "file.backup"))
	require.Contains(t, stdout, "appended events: 2,")
	require.Regexp(t, `log indexes 2 to [23], missing [34] to 4, log indexes 5 to 6`, stdout)
	stdout, stderr := c.run(exitFailure, "log", "read", "truck/1/log")
	require.Regexp(t, `(?s)first.*third`, stdout)
	require.Contains(t, stderr, "is compacted; the oldest available index is 5")
}
