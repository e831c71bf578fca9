package chaos

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const (
	firstReleaseCommit = "96579a4" // version 1 of every format
	version2Commit     = "5ff527e"
	version3Commit     = "186963a6"
	// upgradeRetentionBytes keeps every event of the scenario within retention.
	upgradeRetentionBytes = 8 << 30
	upgradeEventKey       = "upgrade/event"
	upgradeQueuedPrefix   = "upgrade/queued/"
)

// releaseUpgrade is the state of a scenario that starts with the cluster of an earlier release.
type releaseUpgrade struct {
	*Run
	released string // the executable of that release
	// clientExecutable is the CLI that writes and reads. It is the released one for as long as the nodes accept that.
	clientExecutable string

	lease      string
	backupPath string
	// firstResult is the output of the write with a request ID, which each retry must repeat.
	firstResult string
	eventCount  int // of the acknowledged appends
	// queueingLeaves get two queued writes in each restart, and queuedCount is the number for each.
	queueingLeaves []*Node
	queuedCount    int
}

// newReleaseUpgrade builds commit from the repository of the current directory, if executable is empty.
func newReleaseUpgrade(r *Run, commit, executable string) *releaseUpgrade {
	r.BuildPeerlog()
	if executable == "" {
		executable = r.buildCommit(commit)
	}
	return &releaseUpgrade{Run: r, released: executable, clientExecutable: executable}
}

func (r *Run) buildCommit(commit string) string {
	directory := filepath.Join(r.directory, "released")
	r.Must(os.Mkdir(directory, 0o700))
	r.CloseAtEnd(func() { _ = os.RemoveAll(directory) })
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" &&
		go build -C "$2" -trimpath -o peerlog ./cmd/peerlog`
	build := exec.CommandContext(r.Context, "sh", "-c", script, "sh", commit, directory)
	if output, err := build.CombinedOutput(); err != nil {
		r.Must(fmt.Errorf("build commit %s (run within the repository, or pass its executable): %w: %s",
			commit, err, output))
	}
	return filepath.Join(directory, "peerlog")
}

func (u *releaseUpgrade) newClusterOptions() ClusterOptions {
	return ClusterOptions{
		Followers:  2,
		Leaves:     2,
		Executable: u.released,
		ConfigureNode: func(member *membership.Member, config *node.Config) {
			config.RetentionBytes = upgradeRetentionBytes
			if member.Role == membership.RoleLeaf {
				member.Read = append(member.Read, "upgrade/")
			}
		},
	}
}

// runClient runs a command of clientExecutable, which is also that build's Go client, and returns its output.
func (u *releaseUpgrade) runClient(arguments ...string) string {
	return u.runBuild(u.clientExecutable, arguments...)
}

func (u *releaseUpgrade) runBuild(executable string, arguments ...string) string {
	result := u.tryExecutable(executable, arguments...)
	if result.exitCode != 0 {
		u.Must(fmt.Errorf("%s %s: %v", executable, strings.Join(arguments, " "), result))
	}
	return strings.TrimSpace(result.stdout)
}

func (u *releaseUpgrade) writeOnce() string {
	return u.runClient("put", "upgrade/once", "value", "--request-id", "upgrade-1")
}

func (u *releaseUpgrade) appendEvent() {
	u.runClient("log", "append", upgradeEventKey, fmt.Sprint("event-", u.eventCount))
	u.eventCount++
}

func (u *releaseUpgrade) writeReleasedData() {
	u.lease = u.runClient("lease", "grant", "1h")
	u.runClient("put", "upgrade/leased", "value", "--lease", u.lease)
	u.firstResult = u.writeOnce()
	u.appendEvent()
	u.backupPath = filepath.Join(u.directory, "released.backup")
	u.runClient("backup", u.backupPath)
}

// restart is one step of the runbook's loop.
func (u *releaseUpgrade) restart(n *Node, executable string, holdsVersion bool) {
	name := "upgrade " + n.Name
	if executable == u.released {
		name = "roll back " + n.Name
	}
	u.RunPhase(Phase{Name: name, AckGap: upgradeAckGap, CausesElection: n == u.WaitForLeader()}, func() {
		stopNode(u.Run, n, normalShutdown)
		u.Must(n.UpdateConfig(func(config *node.Config) { config.HoldClusterVersion = holdsVersion }))
		u.Must(n.StartExecutable(executable))
		u.appendEvent()
		u.RunCommand(0, "wait")
		u.WaitForCatchUp(n)
		u.queueEvents()
	})
}

// queueEvents queues one event on each of queueingLeaves with the command of each build, and waits for their upload.
func (u *releaseUpgrade) queueEvents() {
	for _, executable := range []string{u.released, u.options.Peerlog} {
		for _, leaf := range u.queueingLeaves {
			u.runBuild(executable, "log", "append", upgradeQueuedPrefix+leaf.Name, fmt.Sprint("event-", u.queuedCount),
				"--queue", "--node", leaf.Name)
			u.runBuild(executable, "outbox", "list", "--node", leaf.Name)
			u.runBuild(executable, "outbox", "flush", "--node", leaf.Name)
		}
		u.queuedCount++
	}
}

func (u *releaseUpgrade) waitForClusterVersion(expected version.Protocol, voters ...*Node) {
	for _, voter := range voters {
		u.WaitForStatus(voter, fmt.Sprint("the cluster version is ", expected), func(status node.Status) bool {
			return status.ClusterVersion == expected
		})
	}
}

func (u *releaseUpgrade) checkVersionStays(expected version.Protocol, voters ...*Node) {
	u.Sleep(time.Second) // the leader checks the versions every 25 ms
	for _, voter := range voters {
		if actual := u.GetStatus(voter).ClusterVersion; actual != expected {
			u.Failf("cluster-version", "%s is at cluster version %d, expected %d", voter.Name, actual, expected)
		}
	}
}

func (u *releaseUpgrade) checkRollbackIsRefused(voter *Node) {
	u.RunPhase(Phase{Name: "refuse a late rollback of " + voter.Name, AckGap: upgradeAckGap}, func() {
		stopNode(u.Run, voter, normalShutdown)
		result := u.tryExecutable(u.released, "node", "--config", voter.ConfigPath)
		expected := fmt.Sprint("format version ", version.Current)
		if result.exitCode != exitFailure || !strings.Contains(result.stderr, expected) {
			u.Failf("cluster-version", "the released executable did not refuse the data of %s: %v", voter.Name, result)
		}
		u.Must(voter.StartExecutable(u.options.Peerlog))
		u.WaitForCatchUp(voter)
	})
}

func (u *releaseUpgrade) replaceVoter(replaced *Node) {
	added := u.addNode("voter-8", membership.RoleVoter)
	u.RunCommand(0, "member", "add", added.Name, "--role", "voter", "--key", added.Key.String(), "--site", added.Site,
		"--address", added.Host.Address())
	u.Must(added.StartExecutable(u.options.Peerlog))
	u.RunCommand(0, "wait", added.Name)
	removeNodes(u.Run, []string{replaced.Name}, replaced)
	u.appendEvent()
}

// checkReleasedData uses what writeReleasedData has stored, and reads from each read-only node.
func (u *releaseUpgrade) checkReleasedData() {
	if repeated := u.writeOnce(); repeated != u.firstResult {
		u.Failf("request-id", "a retry after the upgrade returned %q, expected %q", repeated, u.firstResult)
	}
	if lease := u.runClient("lease", "get", u.lease); !strings.Contains(lease, "upgrade/leased") {
		u.Failf("lease", "after the upgrade the lease is %q, without its key", lease)
	}
	u.runClient("lease", "renew", u.lease)
	u.runClient("lease", "revoke", u.lease)
	u.RunCommand(exitMismatch, "get", "upgrade/leased")
	u.runClient("lock", "upgrade/lock", "--", "true")
	u.runClient("status")
	for _, n := range u.GetReadOnlyNodes() {
		const key = "upgrade/probe"
		u.runClient("put", key, n.Name)
		if value := u.runClient("get", key, "--node", n.Name); value != n.Name {
			u.Failf("stale-read", "the client read %q from %s, expected %q", value, n.Name, n.Name)
		}
	}
}

// checkEvents reads every event from each voter, with clientExecutable and with this build.
func (u *releaseUpgrade) checkEvents() {
	u.checkTopic(upgradeEventKey, u.eventCount)
	for _, leaf := range u.queueingLeaves {
		u.checkTopic(upgradeQueuedPrefix+leaf.Name, u.queuedCount)
	}
}

func (u *releaseUpgrade) checkTopic(topic string, eventCount int) {
	var expected []string
	for number := range eventCount {
		expected = append(expected, fmt.Sprint("event-", number))
	}
	for _, voter := range u.GetVoters() {
		arguments := []string{"log", "read", topic, "--node", voter.Name}
		for _, output := range []string{u.runClient(arguments...), u.RunCommand(0, arguments...).stdout} {
			actual := slices.DeleteFunc(strings.Fields(output), func(field string) bool {
				return !strings.HasPrefix(field, "event-")
			})
			if !slices.Equal(actual, expected) {
				u.Failf("events", "%s has the events %q of %s, expected %q", voter.Name, actual, topic, expected)
			}
		}
	}
}
