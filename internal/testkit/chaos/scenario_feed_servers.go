package chaos

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "feed-servers",
		Description: "feed servers lag, pause and die, one at a time, by site and all at once",
		Duration:    30 * time.Second,
		Run:         runFeedServers,
	})
}

const (
	feedServerWriteRate = 200
	// Each fault outlasts the timeouts after which the children change their upstream.
	feedServerFaultDuration = 3 * time.Second
	feedServerDelay         = 600 * time.Millisecond
)

var (
	fallbackResume = Limit{Name: "the fleet resumes without any feed server", Max: 10 * time.Second}
	fallbackReturn = Limit{Name: "the fleet returns to the feed servers", Max: 25 * time.Second}
)

func runFeedServers(r *Run) {
	r.StartCluster(ClusterOptions{
		FeedServers: 6, Followers: 3, Leaves: 3, HasFleetLinks: true,
		ConfigureNode: func(member *membership.Member, _ *node.Config) {
			if member.Role == membership.RoleLeaf {
				member.Read = membership.Prefixes{RecordedPrefix} // so that it is busy, and has a standby
			}
		},
	})
	servers := r.GetFeedServers()
	fleet := Exclude(r.GetReadOnlyNodes(), servers...)
	r.StartLoad(feedServerWriteRate)
	waitForFeedServers(r, fleet, true)
	monitor := startFleetMonitor(r, fleet)
	window := history.Interval{Start: r.Now()}
	// Each fault hits the current server of one of these nodes.
	victims := Shuffle(r, fleet)
	r.RunSteadyPhase("a feed server lags", func() {
		server := getUpstream(r, victims[0])
		sources := SelectNodes(slices.Concat(r.GetVoters(), servers)...)
		heal := r.AddRules(netproxy.Rule{From: sources, To: SelectNodes(server), Delay: feedServerDelay})
		r.Sleep(feedServerFaultDuration)
		heal()
		r.WaitForCatchUp(server)
	})
	waitForFeedServers(r, fleet, true)
	r.RunSteadyPhase("a feed server is paused", func() {
		server := getUpstream(r, victims[1])
		resume := r.Pause(server)
		r.Sleep(feedServerFaultDuration)
		resume()
		r.WaitForCatchUp(server)
	})
	waitForFeedServers(r, fleet, true)
	r.RunSteadyPhase("the feed servers of a site die", func() {
		site := getUpstream(r, victims[2]).Site
		r.KillNodes(slices.DeleteFunc(slices.Clone(servers), func(n *Node) bool { return n.Site != site })...)
		r.Sleep(feedServerFaultDuration)
		waitForFeedServers(r, fleet, false)
	})
	window.End = r.Now()
	monitor.stop()
	r.RunSteadyPhase("all feed servers die, and return", func() {
		killTime := r.Now()
		r.KillNodes(servers...)
		r.MeasureResume(fallbackResume, killTime, fleet...)
		r.StartNodes(servers...)
		r.WaitForCatchUp(servers...)
		returnTime := r.Now()
		waitForFeedServers(r, fleet, false)
		r.Measure(fallbackReturn, returnTime)
	})
	r.load.stop()
	r.CloseAtEnd(func() { monitor.report(window) })
}

// waitForFeedServers waits until a running feed server feeds each of nodes, which may also need a standby.
func waitForFeedServers(r *Run, nodes []*Node, needsStandby bool) {
	ForEach(r, nodes, func(n *Node) {
		r.WaitForStatus(n, "is on a feed server", func(status node.Status) bool {
			if status.Feed == nil {
				return false
			}
			upstream := r.Cluster.FindByKey(status.Feed.Upstream)
			isOnServer := upstream != nil && upstream.FeedServer && upstream.IsRunning()
			return isOnServer && (status.Feed.NeighborCount > 0 || !needsStandby)
		})
	})
}

// getUpstream waits until n has an upstream.
func getUpstream(r *Run, n *Node) (upstream *Node) {
	r.WaitForStatus(n, "has an upstream", func(status node.Status) bool {
		if status.Feed != nil {
			upstream = r.Cluster.FindByKey(status.Feed.Upstream)
		}
		return upstream != nil
	})
	return upstream
}
