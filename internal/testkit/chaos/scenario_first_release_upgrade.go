package chaos

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name:        "first-release-upgrade",
		Description: "stop the voters of the first release, start a bare majority with this build, and upgrade the rest",
		Run:         runFirstReleaseUpgrade,
	})
}

const versionRefusal = "one end has protocol version 1"

func runFirstReleaseUpgrade(r *Run) {
	u := newReleaseUpgrade(r, firstReleaseCommit, r.options.FirstReleasePeerlog)
	options := u.newClusterOptions()
	options.BeforeStart = u.replacePermits
	r.startProcesses(options)
	u.writeReleasedData()
	u.checkWriteIsRefused(r.options.Peerlog, versionRefusal)
	u.runClient("wait")

	// One voter is left running by mistake, and must neither hold up the others nor accept a write.
	voters := Shuffle(r, r.GetVoters())
	upgradedVoters, stoppedVoters, runningVoter := voters[:4], voters[4:6], voters[6]
	ForEach(r, Exclude(voters, runningVoter), func(voter *Node) { r.Must(voter.Stop()) })
	for _, voter := range upgradedVoters {
		r.Must(voter.StartExecutable(r.options.Peerlog))
	}
	r.connectAdmin()
	u.checkVersionStays(version.V2, upgradedVoters...)
	u.checkWriteIsRefused(u.released, "not applied")
	u.clientExecutable = r.options.Peerlog
	u.appendEvent()

	r.StartLoad(r.Size.WriteRate)
	// The relays come first, because some leaves have no other path.
	otherNodes := slices.Concat(r.GetNodes(membership.RoleRelay), Shuffle(r, r.GetReadOnlyNodes()))
	for _, n := range slices.Concat(otherNodes, []*Node{runningVoter}, stoppedVoters) {
		u.upgradeRefusedNode(n)
	}
	u.waitForClusterVersion(version.Current, voters...)
	r.RunCommand(0, "wait")
	u.checkWriteIsRefused(u.released, versionRefusal)
	u.checkRollbackIsRefused(r.DrawNonLeaders()[0])
	r.RunPhase(Phase{Name: "replace a voter", AckGap: degradedAckGap}, func() { u.replaceVoter(r.DrawNonLeaders()[0]) })

	r.WaitForCatchUp(r.GetReplicas()...)
	u.checkReleasedData()
	u.checkEvents()
	r.RunCommand(0, "backup", "--verify", u.backupPath)
}

// replacePermits gives each voter the members_file that the first release's `init` writes.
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

func (u *releaseUpgrade) checkWriteIsRefused(executable, expectedMessage string) {
	result := u.tryExecutable(executable, "log", "append", upgradeEventKey, "event-refused", "--retry-timeout=2s")
	if result.exitCode != exitNotApplied || !strings.Contains(result.stderr, expectedMessage) {
		u.Failf("explicit-error", "a write of %s ended with %v, expected %q", executable, result, expectedMessage)
	}
}

// upgradeRefusedNode is restart for a node that has no connection to the upgraded voters.
func (u *releaseUpgrade) upgradeRefusedNode(n *Node) {
	u.RunPhase(Phase{Name: "upgrade " + n.Name, AckGap: upgradeAckGap}, func() {
		if n.IsRunning() {
			stopNode(u.Run, n, normalShutdown)
		}
		u.Must(n.StartExecutable(u.options.Peerlog))
		u.appendEvent()
		u.WaitForCatchUp(n)
	})
}
