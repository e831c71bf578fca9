package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/recoverer"
)

// startWithStandby starts three voters and the standby feed-server-1, and writes the key route.
func startWithStandby(t *testing.T) commandLine {
	c := startCommandLine(t, devcluster.Options{
		Voters: 3, FeedServers: 1, StandbyVoters: 1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.ReplacementDelay.Duration = 3 * time.Second },
	})
	c.run(0, "put", "route", "Turin")
	return c
}

func (c commandLine) waitForRole(name string, role membership.Role) {
	c.t.Helper()
	waitForNodeStatus(c.t, c.cluster.FindByName(name), func(status node.Status) bool {
		return status.Role == role && status.IsReady
	})
}

// replaceFirstVoter kills voter-1, waits until feed-server-1 has its seat, and holds further changes.
func (c commandLine) replaceFirstVoter() {
	c.cluster.FindByName("voter-1").Kill()
	c.waitForOutput(`voter-1 +demoted-voter`, "member", "list")
	c.run(0, "member", "hold", "1h")
	c.run(0, "wait", "voter-2", "voter-3", "feed-server-1")
}

func TestRecoverWithTheMembersOfABackupFromBeforeAReplacement(t *testing.T) {
	c := startWithStandby(t)
	file := filepath.Join(t.TempDir(), "file.backup")
	c.run(0, "backup", file)
	c.replaceFirstVoter()
	c.killNodes("voter-2", "voter-3")

	var proposal recoverer.Proposal
	c.runJSON(0, &proposal, "recover", "--yes", "--stopped=voter-1,voter-2,voter-3", "--from", file,
		"--keep-backup-members", "--ignore-other-survivors")
	require.Equal(t, []string{"feed-server-1"}, proposal.Voters)
	c.requireOutput("Turin\n", "get", "route")

	// It has never run as a follower.
	c.startNodes("voter-1")
	c.waitForRole("voter-1", membership.RoleFollower)
	c.requireOutput("Turin\n", "get", "route", "--node=voter-1")
}

// The erased standby starts as a follower, and no node has the list in which it is a voter.
func TestErasedStandbyFoundsASuccessorFromABackup(t *testing.T) {
	c := startWithStandby(t)
	c.replaceFirstVoter()
	file, names := filepath.Join(t.TempDir(), "file.backup"), []string{"voter-2", "voter-3", "feed-server-1"}
	c.run(0, "backup", file)
	for _, name := range names {
		c.eraseNode(name)
	}
	c.startNodes(names...)
	for _, name := range names {
		c.waitForStorage(name)
	}

	var proposal recoverer.Proposal
	c.runJSON(0, &proposal, "recover", "--yes", "--from", file, "--keep-backup-members",
		"--as-voter", c.cluster.FindByName("voter-2").ConfigPath)
	require.ElementsMatch(t, names, proposal.Voters)
	c.waitForRole("feed-server-1", membership.RoleVoter)
	c.requireOutput("Turin\n", "get", "route", "--node=feed-server-1")
}

func TestStandbyWithARotatedKeyReplacesAVoter(t *testing.T) {
	c := startWithStandby(t)
	standby := c.cluster.FindByName("feed-server-1")
	c.requireFailure(exitNotApplied, "--standby-voter=false", "key", "rotate", "--config", standby.ConfigPath)
	c.run(0, "member", "update", standby.Name, "--standby-voter=false")
	c.run(0, "key", "rotate", "--config", standby.ConfigPath)
	c.run(0, "member", "update", standby.Name, "--standby-voter")
	c.replaceFirstVoter()
	standby.Kill()
	c.startNodes(standby.Name)
	c.waitForRole(standby.Name, membership.RoleVoter)
	c.cluster.FindByName("voter-2").Kill()
	c.run(0, "put", "route", "Bern")
}
