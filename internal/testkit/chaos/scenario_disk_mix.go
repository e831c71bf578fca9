package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

func init() {
	register(Scenario{
		Name:        "disk-mix",
		Description: "random, overlapping power losses, disk faults, lost disks and partitions during compactions and snapshots, with no wait for recovery",
		Duration:    30 * time.Second,
		Run:         runDiskMix,
	})
}

// maxActiveFaults lets faults overlap, while a quorum exists for part of the time.
const maxActiveFaults = 3

// mixedFault returns the function that ends it, or nil if it has ended already.
type mixedFault struct {
	name   string
	inject func(*Node) (heal func())
}

func runDiskMix(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, HasFaultyDisks: true, ConfigureNode: func(member *membership.Member, config *node.Config) {
		configureSmallRetention(member, config)
		config.RetentionBytes = 2 << 20
	}})
	r.Preload(staticPrefix, 8<<20)
	r.StartLoad(storageWriteRate)
	_, stopOverwriting := startOverwriting(r, overwriteBytesPerSecond)
	r.RunPhase(Phase{Name: "inject overlapping faults", CausesElection: true, AllowsErrors: true}, func() {
		var targets []*Node
		var heals []func()
		for fault := range Rounds(r, listMixedFaults(r)...) {
			if len(heals) == maxActiveFaults {
				heals[0]()
				targets, heals = targets[1:], heals[1:]
			}
			target := Exclude(Shuffle(r, r.GetReplicas()), targets...)[0]
			if leader := findLeader(r); r.Random.IntN(3) == 0 && leader != nil && !slices.Contains(targets, leader) {
				target = leader
			}
			r.Logf("%s %s", fault.name, target.Name)
			heal := fault.inject(target)
			if heal == nil {
				heal = func() {}
			}
			targets, heals = append(targets, target), append(heals, heal)
			r.Sleep(r.DrawDuration(10*time.Millisecond, time.Second))
		}
		for _, heal := range heals {
			heal()
		}
		r.WaitForCatchUp(r.GetReplicas()...)
	})
	stopOverwriting()
}

// findLeader returns a voter that claims to lead, or nil.
func findLeader(r *Run) *Node {
	for _, voter := range r.GetVoters() {
		if status, _ := fetchStatus(r.Context, voter); status.IsLeader {
			return voter
		}
	}
	return nil
}

func listMixedFaults(r *Run) []mixedFault {
	// docs/recovery.md promises nothing beyond one undetected old disk, so a voter
	// loses data only once the previous one to do so has been ready again.
	var recovering *Node
	loseData := func(lose func(*Node)) func(*Node) func() {
		return func(n *Node) func() {
			if n.Role == membership.RoleVoter {
				if recovering != nil {
					if status, _ := fetchStatus(r.Context, recovering); !status.IsReady {
						n = recovering
					}
				}
				recovering = n
			}
			r.CutPower(n)
			lose(n)
			r.StartNodes(n)
			return nil
		}
	}
	setFaults := func(faults faultfs.Faults) func(*Node) func() {
		return func(n *Node) func() { return r.SetDiskFaults(faults, n) }
	}
	stopUntilHealed := func(stop func(...*Node)) func(*Node) func() {
		return func(n *Node) func() {
			stop(n)
			return func() { r.StartNodes(n) }
		}
	}
	rollBacks := map[*Node]func(){}
	return []mixedFault{
		{"kill", stopUntilHealed(r.KillNodes)},
		{"cut the power of", stopUntilHealed(r.CutPower)},
		{"reboot the site of", func(n *Node) func() {
			site := slices.DeleteFunc(r.GetReplicas(), func(other *Node) bool { return other.Site != n.Site })
			r.CutPower(site...)
			r.StartNodes(site...)
			return nil
		}},
		{"isolate", func(n *Node) func() { return r.Isolate(SelectNodes(n)) }},
		{"hang the disk of", setFaults(faultfs.Faults{StallSyncs: true})},
		{"slow the disk of", setFaults(faultfs.Faults{SyncDelay: 40 * time.Millisecond})},
		{"fill the disk of", setFaults(faultfs.Faults{IsFull: true})},
		{"fail an fsync of", func(n *Node) func() {
			r.Must(faultfs.FailNextSync(GetDisk(n)))
			return nil
		}},
		{"erase the disk of", loseData(r.EraseDisk)},
		{"copy, or roll back to the copy of, the disk of", loseData(func(n *Node) {
			if rollBack := rollBacks[n]; rollBack != nil {
				rollBack()
				delete(rollBacks, n)
			} else if r.files.measureFiles(n.DataDirectory) > 0 {
				rollBacks[n] = r.saveDisk(n)
			}
		})},
		{"hand the leadership to", func(n *Node) func() {
			r.Go(func(ctx context.Context) { _ = r.Admin.MoveLeader(ctx, n.Name) }) // it may be refused
			return nil
		}},
	}
}
