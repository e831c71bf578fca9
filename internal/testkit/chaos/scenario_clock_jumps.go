//go:build clockjumps

// This file needs time.WallOffsetSeconds, which experiments/clock-jumps/build.sh adds.

package chaos

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// wallOffsetSuffix names the file beside a node's config that holds its offset in seconds.
const wallOffsetSuffix = ".wall-offset"

// wallOffsets exceed the TTL of a lease, the expiry of a session and that of a request ID.
var wallOffsets = []time.Duration{3 * time.Second, -3 * time.Second, time.Hour, -time.Hour, 25 * time.Hour, -25 * time.Hour}

func init() {
	register(Scenario{
		Name:        "clock-jumps",
		Description: "move the wall clock of the leader, of other nodes and of all nodes by up to 25 hours and back, under every workload",
		Duration:    time.Second,
		Run:         runClockJumps,
	})
	faultKinds = append(faultKinds, faultKind{name: "clock jump", inject: func(j *injector) func() {
		return j.moveClocks(drawItem(j.Random, wallOffsets), j.drawFrom(j.getAllNodes(), len(j.getAllNodes()))...)
	}})
	if len(os.Args) > 3 && os.Args[1] == "node" {
		applyWallOffset(os.Args[3])
		go func() {
			for range time.Tick(pollInterval) {
				applyWallOffset(os.Args[3])
			}
		}()
	}
}

func applyWallOffset(configPath string) {
	content, _ := os.ReadFile(configPath + wallOffsetSuffix)
	if seconds, err := strconv.ParseInt(string(content), 10, 64); err == nil { // the file may be absent or being written
		time.WallOffsetSeconds.Store(seconds)
	}
}

// moveClocks sets the wall clocks of nodes to offset from the true time until heal is called.
func (r *Run) moveClocks(offset time.Duration, nodes ...*Node) (heal func()) {
	setOffset := func(offset time.Duration) {
		for _, n := range nodes {
			r.Must(os.WriteFile(n.ConfigPath+wallOffsetSuffix, fmt.Append(nil, int64(offset/time.Second)), 0o600))
		}
	}
	setOffset(offset)
	return r.HealAtEnd(func() { setOffset(0) })
}

func runClockJumps(r *Run) {
	r.StartCluster(ClusterOptions{Followers: 2, Leaves: 2, ConfigureNode: func(member *membership.Member, config *node.Config) {
		grantFollowerWrites(member, config)
		grantGroupPrefix(member, config)
	}})
	w := r.startAllWorkloads()
	allNodes := r.Cluster.Nodes
	for offset := range Rounds(r, wallOffsets...) {
		leader := r.WaitForLeader()
		for _, nodes := range [][]*Node{{leader}, Exclude(allNodes, leader), allNodes} {
			r.RunSteadyPhase(fmt.Sprintf("move the clocks of %d nodes by %v", len(nodes), offset), func() {
				heal := r.moveClocks(offset, nodes...)
				r.Sleep(time.Second)
				heal()
				r.Sleep(time.Second)
			})
		}
	}
	follower := r.Cluster.FindByName("follower-1")
	r.RunSteadyPhase("cut off "+follower.Name, func() {
		const offlineDuration = 2 * time.Second
		defer r.Isolate(SelectNodes(follower))()
		r.Sleep(offlineDuration)
		if seconds := r.GetStatus(follower).Feed.StalenessSeconds; seconds < offlineDuration.Seconds() {
			r.Failf("staleness", "%s reports a staleness of %v s after %v offline", follower.Name, seconds, offlineDuration)
		}
	})
	w.finishAllWorkloads()
}
