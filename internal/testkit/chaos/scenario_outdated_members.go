package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
)

func init() {
	register(Scenario{
		Name: "outdated-members",
		Description: "the last founder loses its disk; a voter misses a replacement; " +
			"a follower, a leaf and a relay miss the replacement of every voter; a voter misses its own removal",
		Duration: time.Second,
		Run:      runOutdatedMembers,
	})
}

func runOutdatedMembers(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Voters: 3, Relays: 2, Followers: 1, Leaves: 1})
	founder := r.WaitForLeader()
	// They miss every change, so that their member lists have only the founders.
	absent := append(r.GetReadOnlyNodes(), r.GetNodes(membership.RoleRelay)[1])
	r.StartLoad(r.Size.WriteRate)
	r.KillNodes(absent...)

	loseFounderDisk(r, founder)
	missReplacement(r, founder)
	r.RunPhase(Phase{Name: formatNames(absent) + " return with current seeds", AckGap: degradedAckGap}, func() {
		r.StartNodes(absent...)
		r.WaitForCatchUp(absent...)
		checkMemberLists(r)
	})
	missOwnRemoval(r)
}

// updateSeeds gives the config files of all nodes and clients the current voters and the relays.
func (r *Run) updateSeeds() {
	var nodeSeeds []transport.Seed
	var clientSeeds []client.Seed
	for _, n := range r.GetNodes(membership.RoleVoter, membership.RoleRelay) {
		nodeSeeds = append(nodeSeeds, transport.Seed{Key: n.Key, Role: n.Role, Addresses: n.Addresses})
		clientSeeds = append(clientSeeds, client.Seed{Key: n.Key, Role: n.Role, Addresses: n.Addresses})
	}
	for _, n := range r.Cluster.Nodes {
		r.Must(n.UpdateConfig(func(config *node.Config) { config.Seeds = nodeSeeds }))
	}
	r.updateClientConfigs(func(config *client.Config) { config.Seeds = clientSeeds })
}

// loseFounderDisk replaces the other founders, and then returns founder with an old and an empty disk.
func loseFounderDisk(r *Run, founder *Node) {
	r.RunPhase(newOutagePhase("replace two founders, and take the disk of the third"), func() {
		rollBack := r.saveDisk(founder)
		r.StartNodes(founder)
		r.WaitForWrites()
		for index, replaced := range Exclude(r.GetVoters(), founder) {
			addVoter(r, fmt.Sprint("voter-", 4+index))
			removeNodes(r, []string{replaced.Name}, replaced)
		}
		for _, loseDisk := range []func(){rollBack, func() { r.EraseDisk(founder) }} {
			r.KillNodes(founder)
			r.writeRecorded(Exclude(r.GetVoters(), founder)[0])
			loseDisk()
			r.files.removeMarker(founder)
			r.StartNodes(founder)
			r.writeRecorded(founder)
			r.WaitForCatchUp(r.GetVoters()...)
			r.CompareReplicas(r.GetVoters()...)
		}
		r.updateSeeds()
	})
}

// missReplacement leaves a majority of two voters, of which one does not know the other.
func missReplacement(r *Run, replaced *Node) {
	others := Shuffle(r, Exclude(r.GetVoters(), replaced))
	lagging, failing := others[0], others[1]
	r.RunPhase(newOutagePhase(lagging.Name+" misses the replacement of "+replaced.Name), func() {
		r.KillNodes(lagging)
		addVoter(r, "voter-6")
		replaced.AllowExit()
		r.RunCommand(0, "member", "remove", replaced.Name)
		r.Retire(replaced)
		r.waitForRemovalExit(replaced)
		r.WaitForWrites()
		r.KillNodes(failing)
		measureRecovery(r, []*Node{lagging})
		r.StartNodes(failing)
		r.WaitForCatchUp(r.GetVoters()...)
		r.updateSeeds()
	})
}

// missOwnRemoval starts a removed voter that knows the address of only one other voter.
func missOwnRemoval(r *Run) {
	r.RunPhase(newOutagePhase("a voter misses its removal, and most others move"), func() {
		addVoter(r, "voter-7")
		removed := r.DrawNonLeaders()[0]
		r.KillNodes(removed)
		r.RunCommand(0, "member", "remove", removed.Name)
		r.Retire(removed)
		for _, n := range r.GetVoters()[1:] {
			n.Host.Roam()
			r.Must(n.AnnounceAddress())
			r.WaitForCatchUp(r.GetVoters()...)
		}
		r.StartNodes(removed)
		removed.AllowExit()
		r.waitForRemovalExit(removed)
	})
}

// waitForRemovalExit waits until a removed voter exits. It must say why, and must not advise a restore.
func (r *Run) waitForRemovalExit(removed *Node) {
	r.WaitUntil(removed.Name+" exits", func(context.Context) error {
		if removed.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	tail := removed.ReadLogTail()
	if !strings.Contains(tail, "removed") || strings.Contains(tail, "peerlog restore") {
		r.Failf("explicit-error", "the log of %s, which was removed, ends with:\n%s", removed.Name, tail)
	}
}
