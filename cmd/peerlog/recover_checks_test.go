package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func TestRecoverFromABackupWithoutEventsKeepsThoseOfRunningNodes(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Followers: 1, ConfigureNode: listAddresses})
	file, follower := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("follower-1")
	c.run(0, "log", "append", "truck/1/log", "first")
	c.run(0, "log", "append", "truck/1/log", "second")
	c.run(0, "wait")
	require.NoError(t, follower.Stop())
	c.run(0, "put", "route", "Lyon") // its append stores the commit index of the events
	c.run(0, "wait", "voter-3")
	require.NoError(t, c.cluster.FindByName("voter-3").Stop())
	c.run(0, "put", "route", "Turin")
	c.run(0, "backup", file, "--no-events")
	c.killNodes("voter-1", "voter-2")
	c.startNodes("voter-3")
	c.waitForStorage("voter-3")

	// voter-3 must move its replica aside for the backup.
	arguments := []string{"recover", "--yes", "--stopped=voter-1,voter-2", "--from", file}
	c.requireFailure(1, "cannot copy from these nodes: voter-3", arguments...)
	c.eraseNode("voter-3")
	c.startNodes("voter-3", follower.Name)
	c.waitForStorage("voter-3")
	c.waitForStorage(follower.Name)
	c.run(0, append(arguments, "--keep-backup-members", "--as-voter", c.cluster.FindByName("voter-3").ConfigPath)...)
	c.run(0, "wait")
	stdout, _ := c.run(0, "backup", file+".new")
	require.Contains(t, stdout, "appended events: 2,")
}

func TestRecoverRetiresNoVotersThatCannotReachEachOther(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 5, UseProxy: true})
	first, second := c.cluster.FindByName("voter-4"), c.cluster.FindByName("voter-5")
	c.killNodes("voter-1", "voter-2", "voter-3", second.Name)
	c.cluster.Network.Partition(netproxy.Hosts(first.Host), netproxy.Hosts(second.Host))
	first.Kill() // so that it has no connection from before the partition
	c.startNodes(first.Name, second.Name)
	c.waitForStorage(first.Name)
	c.waitForStorage(second.Name)
	c.requireFailure(1, "cannot reach each other: voter-4 and voter-5",
		"recover", "--dry-run", "--stopped=voter-1,voter-2,voter-3")
}

func TestRestoreComparesTheLogOfARetiredVoter(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 5})
	directory := t.TempDir()
	oldFile, newFile := filepath.Join(directory, "old.backup"), filepath.Join(directory, "new.backup")
	c.run(0, "backup", oldFile)
	c.run(0, "put", "route", "Turin")
	c.run(0, "backup", newFile)
	c.run(0, "wait", "voter-4", "voter-5")
	c.interruptRecovery()

	arguments := []string{"restore", "--keep-backup-members", "--dir", filepath.Join(directory, "restored"), "--from"}
	c.requireFailure(1, "voter-4 (term", append(arguments, oldFile)...)
	stdout, _ := c.run(0, append(arguments, newFile)...)
	require.Contains(t, stdout, "No newer log is on voter-4.")
	require.Contains(t, stdout, "were not compared: voter-1, voter-2, voter-3, voter-5.")
}

func TestRecoverCancelsAPlanOnceTheAbsentVotersHaveReturned(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 5})
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait")
	c.interruptRecovery()
	c.startNodes("voter-1", "voter-2", "voter-3")
	c.run(0, "wait", "voter-1", "voter-2", "voter-3")
	c.waitForOutput("has retired these nodes: voter-4", "recover") // voter-5 may have retired too

	c.startNodes("voter-5")
	c.run(0, "wait", "voter-5")
	c.waitForOutput("nothing was changed", "recover")
	c.waitForOutput("have returned from an interrupted recovery: voter-4", "recover", "--yes")
	c.run(0, "wait", "voter-4")
	c.requireOutput("Turin\n", "get", "route", "--node", "voter-4")
}

func TestRecoverFromABackupContinuesTheSuccessorOfThePeerCache(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	file, voter := filepath.Join(t.TempDir(), "file.backup"), c.cluster.FindByName("voter-1")
	c.killNodes("voter-2", "voter-3")
	// A low first index spares the second succession its wait for the clock.
	c.run(0, "recover", "--yes", "--stopped=voter-2,voter-3", "--log-index=100000000")
	c.run(0, "put", "route", "Turin")
	c.run(0, "backup", file)
	c.eraseNode(voter.Name)
	c.startNodes(voter.Name)
	c.waitForStorage(voter.Name)

	arguments := []string{"recover", "--yes", "--from", file, "--keep-backup-members", "--as-voter", voter.ConfigPath}
	uninformed := c
	uninformed.configPath = c.cluster.GetClientConfigPath("B")
	uninformed.requireFailure(1, "the backup is of a successor cluster", arguments...)
	stdout, _ := c.run(0, arguments...)
	require.Contains(t, stdout, "succession 2 accepts writes")
	c.requireOutput("Turin\n", "get", "route")
}

func TestRecoverAsksALeafThatHasNoUpstream(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3, Leaves: 1, ConfigureNode: listAddresses})
	survivor := c.cluster.FindByName("voter-3")
	require.NoError(t, survivor.Stop())
	c.run(0, "put", "truck/1/route", "Turin")
	c.run(0, "wait", "leaf-1")
	c.killNodes("voter-1", "voter-2")
	require.NoError(t, os.Remove(survivor.MarkerPath)) // a reboot, after which it feeds nobody
	c.startNodes(survivor.Name)
	c.waitForStorage(survivor.Name)
	c.requireFailure(1, "newer data: leaf-1", "recover", "--dry-run", "--stopped=voter-1,voter-2")
}
