package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/node"
)

// oldDiskWaitDuration is above the 6 s after which a voter of protocol version 2 proceeds without absent voters.
const oldDiskWaitDuration = 8 * time.Second

func init() {
	register(Scenario{
		Name: "old-disks",
		Description: "two, then three holders of a write return with old disks while its other holders are down or " +
			"cut off; one holder is declared lost beside two old disks",
		Duration: time.Second,
		Run:      runOldDisks,
	})
}

func runOldDisks(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 1})
	r.StartLoad(r.Size.WriteRate)
	r.RunPhase(newOutagePhase("two old disks, while the other two holders are down"), func() {
		holders, others := rollBackHolders(r, 2, func(holders []*Node) { r.KillNodes(holders...) })
		expectRecoveryWait(r, others, holders)
		r.StartNodes(holders...)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
	r.RunPhase(newOutagePhase("three old disks, while the only holder is cut off"), func() {
		var heal func()
		holders, others := rollBackHolders(r, 3, func(holders []*Node) { heal = r.Isolate(SelectNodes(holders...)) })
		expectRecoveryWait(r, others, holders)
		heal()
		r.WaitForCatchUp(r.GetReplicas()...)
	})
	r.RunPhase(newOutagePhase("two old disks, and one of the other two holders is declared lost"), func() {
		holders, others := rollBackHolders(r, 2, func(holders []*Node) { r.KillNodes(holders...) })
		declared, remaining := holders[0], holders[1]
		r.declareLost(others, declared)
		expectRecoveryWait(r, others, []*Node{remaining})
		r.files.removeMarker(remaining)
		r.StartNodes(remaining)
		r.declareLost([]*Node{remaining}, declared)
		r.WaitForWrites()
		r.StartNodes(declared)
		r.WaitForCatchUp(r.GetReplicas()...)
	})
}

// rollBackHolders commits writes on four voters, and reboots oldCount of them from earlier images. disconnect takes
// away the other holders. It returns those, and the remaining voters, which all run and all lack the writes.
func rollBackHolders(r *Run, oldCount int, disconnect func(holders []*Node)) (holders, others []*Node) {
	nonLeaders := r.DrawNonLeaders()
	lagging, old := nonLeaders[:3], nonLeaders[3:3+oldCount]
	others = slices.Concat(lagging, old)
	holders = Exclude(r.GetVoters(), others...)

	r.KillNodes(others...)
	var rollBacks []func()
	for _, n := range old {
		rollBacks = append(rollBacks, r.saveDisk(n))
	}
	r.StartNodes(old...)
	r.WaitForWrites()
	r.writeRecorded(r.WaitForLeader())

	r.KillNodes(old...)
	disconnect(holders)
	for index, n := range old {
		rollBacks[index]()
		r.files.removeMarker(n)
	}
	r.StartNodes(others...)
	return holders, others
}

// expectRecoveryWait checks that voters acknowledge nothing, and that their status names exactly the awaited voters.
func expectRecoveryWait(r *Run, voters, awaited []*Node) {
	r.expectNoQuorum(oldDiskWaitDuration, voters...)
	expectedNames := slices.Sorted(slices.Values(listNames(awaited)))
	r.WaitForStatus(voters[0], "waits for "+formatNames(awaited), func(status node.Status) bool {
		return slices.Equal(expectedNames, slices.Sorted(slices.Values(status.AwaitedVoters)))
	})
}

// declareLost returns once each of recipients has accepted the declaration, or knows a leader.
func (r *Run) declareLost(recipients []*Node, lost ...*Node) {
	ForEach(r, recipients, func(n *Node) {
		r.WaitUntil(fmt.Sprintf("%s takes %s as lost", n.Name, formatNames(lost)), func(ctx context.Context) error {
			err := r.Admin.DeclareVotersLost(ctx, n.Key, listNames(lost))
			if status, statusErr := fetchStatus(ctx, n); statusErr == nil && status.IsReady {
				return nil
			}
			return err
		})
	})
}

func listNames(nodes []*Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
