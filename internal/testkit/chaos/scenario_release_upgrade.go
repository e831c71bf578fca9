package chaos

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name:        "release-upgrade",
		Description: "upgrade a cluster of the first release node by node under load, with a rollback and released clients",
		Run:         runReleaseUpgrade,
	})
}

const (
	// releasedCommit is the first release, which has version 1 of every format.
	releasedCommit = "96579a4"
	// upgradeRetentionBytes keeps every event of the scenario within retention.
	upgradeRetentionBytes = 8 << 30
	upgradeEventKey       = "upgrade/event"
)

// releaseUpgrade is the state of the scenario.
type releaseUpgrade struct {
	*Run
	released   string // the executable
	lease      string
	backupPath string
	// firstResult is the output of the write with a request ID, which each retry must repeat.
	firstResult string
	eventCount  int // acknowledged to the released client
}

func runReleaseUpgrade(r *Run) {
	r.BuildPeerlog()
	u := &releaseUpgrade{Run: r, released: r.buildReleasedPeerlog()}
	r.StartCluster(ClusterOptions{
		Followers: 2, Leaves: 2, Executable: u.released, BeforeStart: u.replacePermits,
		ConfigureNode: func(member *membership.Member, config *node.Config) {
			config.RetentionBytes = upgradeRetentionBytes
			if member.Role == membership.RoleLeaf {
				member.Read = append(member.Read, "upgrade/")
			}
		},
	})
	u.writeReleasedData()
	r.StartLoad(r.Size.WriteRate)

	// One follower and one leaf stay on the release until the end, and one leaf is offline meanwhile.
	offlineLeaf := r.Cluster.FindByName("leaf-1")
	lateNodes := []*Node{r.Cluster.FindByName("follower-2"), r.Cluster.FindByName("leaf-2")}
	r.KillNodes(offlineLeaf)
	voters := Shuffle(r, r.GetVoters())
	holder := voters[0]
	for _, n := range Shuffle(r, Exclude(r.Cluster.Nodes, append(lateNodes, offlineLeaf)...)) {
		u.restart(n, r.options.Peerlog, n == holder)
	}
	u.checkVersionIsHeld()
	u.restart(voters[1], u.released, false)
	u.restart(voters[1], r.options.Peerlog, false)
	u.restart(holder, r.options.Peerlog, false)
	for _, voter := range voters {
		r.WaitForStatus(voter, "the cluster version rises", func(status node.Status) bool {
			return status.ClusterVersion == version.Current
		})
	}
	u.checkRollbackIsRefused(r.DrawNonLeaders()[0])
	r.RunPhase(Phase{Name: "replace a voter", AckGap: degradedAckGap}, func() { u.replaceVoter(r.DrawNonLeaders()[0]) })

	r.Must(offlineLeaf.StartExecutable(u.released))
	r.WaitForCatchUp(r.GetReplicas()...)
	u.checkReleasedData()
	for _, n := range append(lateNodes, offlineLeaf) {
		u.restart(n, r.options.Peerlog, false)
	}
	r.WaitForCatchUp(r.GetReplicas()...)
	u.checkEvents()
	r.RunCommand(0, "backup", "--verify", u.backupPath)
}

// buildReleasedPeerlog builds releasedCommit from the repository of the current directory.
func (r *Run) buildReleasedPeerlog() string {
	if r.options.ReleasedPeerlog != "" {
		return r.options.ReleasedPeerlog
	}
	directory := filepath.Join(r.directory, "released")
	r.Must(os.Mkdir(directory, 0o700))
	r.CloseAtEnd(func() { _ = os.RemoveAll(directory) })
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" &&
		go build -C "$2" -trimpath -o peerlog ./cmd/peerlog`
	build := exec.CommandContext(r.Context, "sh", "-c", script, "sh", releasedCommit, directory)
	if output, err := build.CombinedOutput(); err != nil {
		r.Must(fmt.Errorf("build commit %s (run within the repository, or pass --released-peerlog): %w: %s",
			releasedCommit, err, output))
	}
	return filepath.Join(directory, "peerlog")
}

// replacePermits gives each voter the members_file that the released `init` writes.
func (u *releaseUpgrade) replacePermits() {
	for _, voter := range u.GetVoters() {
		directory := filepath.Dir(voter.ConfigPath)
		permitPath, membersPath := filepath.Join(directory, node.PermitFileName), filepath.Join(directory, "members.toml")
		var permit node.Permit
		u.Must(configfile.Load(permitPath, &permit))
		u.Must(os.Remove(permitPath))
		u.Must(configfile.Save(membersPath, node.MembersFile{Members: permit.Members}))
		u.Must(voter.UpdateConfig(func(config *node.Config) { config.PermitFile, config.MembersFile = "", membersPath }))
	}
}

// runReleased runs a command of the released CLI, which is also the released Go client, and returns its output.
func (u *releaseUpgrade) runReleased(arguments ...string) string {
	result := u.tryExecutable(u.released, arguments...)
	if result.exitCode != 0 {
		u.Must(fmt.Errorf("released peerlog %s: %v", strings.Join(arguments, " "), result))
	}
	return strings.TrimSpace(result.stdout)
}

func (u *releaseUpgrade) writeOnce() string {
	return u.runReleased("put", "upgrade/once", "value", "--request-id", "upgrade-1")
}

func (u *releaseUpgrade) appendEvent() {
	u.runReleased("log", "append", upgradeEventKey, fmt.Sprint("event-", u.eventCount))
	u.eventCount++
}

func (u *releaseUpgrade) writeReleasedData() {
	u.lease = u.runReleased("lease", "grant", "1h")
	u.runReleased("put", "upgrade/leased", "value", "--lease", u.lease)
	u.firstResult = u.writeOnce()
	u.appendEvent()
	u.backupPath = filepath.Join(u.directory, "released.backup")
	u.runReleased("backup", u.backupPath)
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
	})
}

func (u *releaseUpgrade) checkVersionIsHeld() {
	u.Sleep(time.Second) // the leader checks the versions every 25 ms
	for _, voter := range u.GetVoters() {
		if actual := u.GetStatus(voter).ClusterVersion; actual != version.V1 {
			u.Failf("cluster-version", "%s is at cluster version %d, although a voter holds version 1", voter.Name, actual)
		}
	}
	result := u.RunCommand(exitNotApplied, "member", "add", "early", "--role", "voter", "--key", strings.Repeat("ab", 32))
	if !strings.Contains(result.stderr, "cluster version") {
		u.Failf("explicit-error", "a voter change during the upgrade ended with %v", result)
	}
}

func (u *releaseUpgrade) checkRollbackIsRefused(voter *Node) {
	u.RunPhase(Phase{Name: "refuse a late rollback of " + voter.Name, AckGap: upgradeAckGap}, func() {
		stopNode(u.Run, voter, normalShutdown)
		result := u.tryExecutable(u.released, "node", "--config", voter.ConfigPath)
		if result.exitCode != exitFailure || !strings.Contains(result.stderr, "format version 2") {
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

// checkReleasedData uses the released client against new voters and released read-only nodes.
func (u *releaseUpgrade) checkReleasedData() {
	if repeated := u.writeOnce(); repeated != u.firstResult {
		u.Failf("request-id", "a retry after the upgrade returned %q, expected %q", repeated, u.firstResult)
	}
	if lease := u.runReleased("lease", "get", u.lease); !strings.Contains(lease, "upgrade/leased") {
		u.Failf("lease", "after the upgrade the lease is %q, without its key", lease)
	}
	u.runReleased("lease", "renew", u.lease)
	u.runReleased("lease", "revoke", u.lease)
	u.RunCommand(exitMismatch, "get", "upgrade/leased")
	u.runReleased("lock", "upgrade/lock", "--", "true")
	u.runReleased("status")
	for _, n := range u.GetReadOnlyNodes() {
		const key = "upgrade/probe"
		u.runReleased("put", key, n.Name)
		if value := u.runReleased("get", key, "--node", n.Name); value != n.Name {
			u.Failf("stale-read", "the released client read %q from %s, expected %q", value, n.Name, n.Name)
		}
	}
}

// checkEvents reads every event of the released client from each voter, with both clients.
func (u *releaseUpgrade) checkEvents() {
	var expected []string
	for number := range u.eventCount {
		expected = append(expected, fmt.Sprint("event-", number))
	}
	for _, voter := range u.GetVoters() {
		arguments := []string{"log", "read", upgradeEventKey, "--node", voter.Name}
		for _, output := range []string{u.runReleased(arguments...), u.RunCommand(0, arguments...).stdout} {
			actual := slices.DeleteFunc(strings.Fields(output), func(field string) bool {
				return !strings.HasPrefix(field, "event-")
			})
			if !slices.Equal(actual, expected) {
				u.Failf("events", "%s has the events %q, expected %q", voter.Name, actual, expected)
			}
		}
	}
}
