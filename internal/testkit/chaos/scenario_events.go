package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "voter-rotation",
		Description: "replace every voter as the runbook says; the new ones have every appended event",
		Duration:    time.Second,
		Run:         runVoterRotation,
	})
	register(Scenario{
		Name:        "missed-events",
		Description: "a follower and a leaf miss so much that they take snapshots; both end with every appended event",
		Duration:    time.Second,
		Run:         runMissedEvents,
	})
}

const (
	// snapshotOutage and snapshotBacklogBytes make a snapshot of the hot keys cheaper than a replay.
	snapshotOutage       = 11 * time.Second
	snapshotBacklogBytes = 32 << 20
	// slowBackfillBitsPerSecond carries the live log, but needs many seconds for snapshotBacklogBytes.
	slowBackfillBitsPerSecond = 20e6
	// lightWriteRate keeps the whole log of a run within retentionBytes.
	lightWriteRate = 200
)

// runVoterRotation uses three voters, since each replacement takes a few seconds.
func runVoterRotation(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Voters: 3, Followers: 1, Leaves: 1})
	r.StartLoad(lightWriteRate)
	overwriteHotKeys(r, snapshotBacklogBytes)
	founders := append(r.DrawNonLeaders(), r.WaitForLeader())
	for index, founder := range founders {
		name := fmt.Sprint("voter-", len(founders)+index+1)
		r.runFailoverPhase(Phase{Name: "replace " + founder.Name + " by " + name, AckGap: FailoverAckGap}, func() {
			added := r.addNode(name, membership.RoleVoter)
			founder.AllowExit()
			if index == 0 {
				replaceByForce(r, added, founder, founders[1])
			} else {
				joinCluster(r, added)
				waitForBackfill(r, added)
				r.RunCommand(0, "member", "remove", founder.Name)
			}
			r.Retire(founder)
			r.WaitForWrites()
			founder.Kill()
		})
	}
	r.StopLoad()
	r.verifyEvents(r.GetReadOnlyNodes()...)
	checkLogRead(r, "truck/1/")
}

func waitForBackfill(r *Run, voter *Node) {
	r.RunCommand(0, "wait", voter.Name)
	if status := r.GetStatus(voter); status.Backfill.GapCount > 0 {
		r.Failf("wait", "wait returned while %s had the status %s", voter.Name, formatStatus(status))
	}
}

func (r *Run) limitDownlink(n *Node, bitsPerSecond int64) (heal func()) {
	link := netproxy.NewLink(bitsPerSecond, 200*time.Millisecond)
	return r.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(n), Link: link})
}

// joinCluster adds a voter, and gives it and every new client process a seed that stays a member.
func joinCluster(r *Run, added *Node) {
	seed := client.Seed{Key: added.Key, Role: added.Role, Addresses: added.Addresses}
	r.Must(added.UpdateConfig(func(config *node.Config) {
		config.Seeds = nil
		for _, n := range Exclude(r.GetNodes(membership.RoleVoter, membership.RoleRelay), added) {
			config.Seeds = append(config.Seeds, transport.Seed{Key: n.Key, Role: n.Role, Addresses: n.Addresses})
		}
	}))
	r.RunCommand(0, "member", "add", added.Name, "--role", "voter", "--key", added.Key.String(),
		"--site", added.Site, "--address", added.Host.Address())
	r.updateClientConfigs(func(config *client.Config) { config.Seeds = append(config.Seeds, seed) })
	r.StartNodes(added)
}

// replaceByForce erases one founder while added still copies the log. Only one of the
// voters that remain without leaving then has the log, so the removal needs --force.
func replaceByForce(r *Run, added, leaving, erased *Node) {
	healAdded := r.limitDownlink(added, slowBackfillBitsPerSecond)
	joinCluster(r, added)
	r.WaitUntil(added.Name+" is promoted", func(ctx context.Context) error {
		list, err := r.Admin.ListMembers(ctx)
		if slices.ContainsFunc(list.Members, func(member client.Member) bool { return member.Learner }) {
			return fmt.Errorf("the member list of version %d has a learner", list.Version)
		}
		return err
	})
	healErased := r.limitDownlink(erased, slowBackfillBitsPerSecond)
	r.KillNodes(erased)
	r.EraseDisk(erased)
	r.StartNodes(erased)
	r.WaitForCatchUp(erased)
	r.Sleep(electionTimeout) // the leader counts it as active again
	if result := r.tryCommand("wait", added.Name, "--timeout", "500ms"); result.exitCode != exitFailure {
		r.Failf("wait", "wait ended with %v during the backfill of %s", result, added.Name)
	}
	result := r.tryCommand("member", "remove", leaving.Name)
	hasAdvice := strings.Contains(result.stderr, "peerlog wait") && strings.Contains(result.stderr, added.Name)
	if result.exitCode != exitNotApplied || !hasAdvice {
		r.Failf("explicit-error", "the removal ended with %v, expected the advice to wait for %s", result, added.Name)
	}
	if result.exitCode != 0 {
		r.RunCommand(0, "member", "remove", leaving.Name, "--force")
	}
	healAdded()
	healErased()
	waitForBackfill(r, added)
	waitForBackfill(r, erased)
}

// checkLogRead requires `peerlog log read`, with no start index, to print every acknowledged event of prefix.
func checkLogRead(r *Run, prefix string, arguments ...string) {
	topic, expectedCount := prefix+EventSuffix, 0
	for _, appended := range r.load.appends.List() {
		if appended.Topic == topic && appended.Outcome == history.Acknowledged {
			expectedCount++
		}
	}
	output := r.RunCommand(0, append([]string{"log", "read", topic, "--json"}, arguments...)...).stdout
	if count := strings.Count(output, "\n"); count < expectedCount || expectedCount == 0 {
		r.Failf(history.CheckEventRead, "log read %q printed %d events, expected %d", arguments, count, expectedCount)
	}
}

func runMissedEvents(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Voters: 3, Followers: 2, Leaves: 2, ConfigureNode: grantBulkPrefix})
	r.StartLoad(lightWriteRate)
	follower, leaf := r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("leaf-1")
	killedLeaf := r.Cluster.FindByName("leaf-2")
	absent := []*Node{follower, leaf, killedLeaf}
	r.RunPhase(Phase{Name: formatNames(absent) + " are away for " + snapshotOutage.String()}, func() {
		countInstalls, returnTime := r.watchLog(logSnapshotInstalled, absent...), r.Now()+snapshotOutage
		resume, heal := r.Pause(follower), r.Isolate(SelectNodes(leaf))
		r.KillNodes(killedLeaf)
		overwriteHotKeys(r, snapshotBacklogBytes)
		r.Sleep(returnTime - r.Now())
		restoreLink := r.limitDownlink(killedLeaf, slowBackfillBitsPerSecond)
		resume()
		heal()
		r.StartNodes(killedLeaf)
		r.WaitForCatchUp(absent...)
		if count := countInstalls(); count < len(absent) {
			r.Failf("coverage", "%d of the %d nodes installed a snapshot", count, len(absent))
		}
		// A kill in the middle of the backfill must leave a gap that the next process fills.
		status := r.WaitForStatus(killedLeaf, "copies the log", func(status node.Status) bool {
			return status.Backfill.ReceivedBytes > snapshotBacklogBytes/16 || status.Backfill.IsComplete
		})
		if status.Backfill.IsComplete {
			r.Failf("coverage", "%s completed its backfill before the kill", killedLeaf.Name)
		}
		r.KillNodes(killedLeaf)
		restoreLink()
		r.StartNodes(killedLeaf)
	})
	r.StopLoad()
	r.WaitForCatchUp(absent...)
	checkLogRead(r, "truck/1/", "--node", leaf.Name)
	checkLogRead(r, "truck/1/", "--node", follower.Name)
	r.verifyEvents(r.GetReadOnlyNodes()...)
}
