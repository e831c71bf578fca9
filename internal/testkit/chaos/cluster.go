package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// Node is one node of the cluster under test.
type Node = devcluster.Node

// retentionBytes keeps a run at the highest rate within a few gigabytes of disk.
const retentionBytes = 256 << 20

// ClusterOptions configures StartCluster. The cluster always has the reference
// delays between sites and a 300 ms election timeout.
type ClusterOptions struct {
	// Voters is 7 and Relays is 2 unless set.
	Voters, Relays, Followers, Leaves int
	// FeedServers are followers besides those. They have no fleet link.
	FeedServers int
	// StandbyVoters marks that many of the feed servers.
	StandbyVoters int
	// HasFaultyDisks runs every node on faultfs, which CutPower and SetDiskFaults need.
	HasFaultyDisks bool
	// HasFleetLinks gives followers 1 Gbit/s links, and leaves 10 Mbit/s links with an 80 ms round trip.
	HasFleetLinks bool
	// Executable replaces Options.Executable, as for a cluster of another release.
	Executable    string
	ConfigureNode func(*membership.Member, *node.Config)
	// BeforeStart runs when r.Cluster and r.Network exist and no node does.
	BeforeStart func()
}

// StartCluster starts the run's one cluster and waits until it is ready.
func (r *Run) StartCluster(options ClusterOptions) {
	r.startProcesses(options)
	r.connectAdmin()
}

// startProcesses is the part of StartCluster that needs no connection from a client of this build.
func (r *Run) startProcesses(options ClusterOptions) {
	start := r.Now()
	clusterOptions := devcluster.Options{
		Directory: filepath.Join(r.directory, "cluster"), SiteRTT: devcluster.ReferenceSiteRTT,
		Executable: cmp.Or(options.Executable, r.options.Executable),
		Voters:     cmp.Or(options.Voters, 7), Relays: cmp.Or(options.Relays, 2),
		FeedServers: options.FeedServers, Followers: options.Followers, Leaves: options.Leaves,
		StandbyVoters: options.StandbyVoters,
		ConfigureNode: func(member *membership.Member, config *node.Config) {
			config.ElectionTimeout.Duration = electionTimeout
			if member.Role.IsFullReplica() {
				config.RetentionBytes = retentionBytes
			}
			if options.ConfigureNode != nil {
				options.ConfigureNode(member, config)
			}
		},
		BeforeStart: func(cluster *devcluster.Cluster) error {
			r.Cluster, r.Network = cluster, cluster.Network
			if options.HasFleetLinks {
				r.addFleetLinks()
			}
			if options.BeforeStart != nil && !r.attempt(options.BeforeStart) {
				return errors.New("the scenario's BeforeStart aborted")
			}
			return nil
		},
	}
	if options.HasFaultyDisks {
		clusterOptions.Environment = []string{faultyDiskVariable + "=1"}
	}
	var err error
	r.Cluster, err = devcluster.Start(r.Context, clusterOptions)
	r.Must(err)
	r.SetFigure("nodes", fmt.Sprintf("%d voters, %d relays, %d followers, %d leaves",
		clusterOptions.Voters, clusterOptions.Relays, options.Followers, options.Leaves))
	r.Logf("ready after %v in %s", (r.Now() - start).Round(time.Millisecond), r.Cluster.Directory)
}

// connectAdmin waits for a first write. Every election from then on must belong to a phase.
func (r *Run) connectAdmin() {
	r.Admin, _ = r.NewClient("admin", devcluster.Sites[0])
	r.WaitForWrites()
	r.terms.countElections(true)
	r.terms.start()
}

// getFleetLink returns the rate and the one-way delay of a follower's or a leaf's link.
func getFleetLink(role membership.Role) (bitsPerSecond int64, delay time.Duration) {
	if role == membership.RoleLeaf {
		return 10e6, 40 * time.Millisecond
	}
	return 1e9, 0
}

func (ns *nodeSet) addFleetLinks() {
	const queueDepth = 200 * time.Millisecond
	var rules []netproxy.Rule
	for _, n := range Exclude(ns.GetReadOnlyNodes(), ns.GetFeedServers()...) {
		bitsPerSecond, delay := getFleetLink(n.Role)
		rules = append(rules,
			netproxy.Rule{From: SelectNodes(n), To: netproxy.AnyHost, Delay: delay, Link: netproxy.NewLink(bitsPerSecond, queueDepth)},
			netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(n), Delay: delay, Link: netproxy.NewLink(bitsPerSecond, queueDepth)})
	}
	ns.Network.AddRules(rules...)
}

// NewClient returns a Go client with admin grants on a host of its own, which is
// nil in an ExternalCluster. It is closed at the end.
func (r *Run) NewClient(name, site string, configure ...func(*client.Config)) (*client.Client, *netproxy.Host) {
	config, host := r.newClientConfig(name, site)
	for _, change := range configure {
		change(&config)
	}
	return r.openClient(config), host
}

func (r *Run) openClient(config client.Config) *client.Client {
	created, err := client.New(config)
	r.Must(err)
	r.CloseAtEnd(func() { _ = created.Close() })
	return created
}

func (r *Run) newClientConfig(name, site string) (client.Config, *netproxy.Host) {
	if r.externalClient != nil {
		return *r.externalClient, nil
	}
	config, host, err := r.Cluster.AddClientHost(name, site)
	r.Must(err)
	return config, host
}

// nodeSet lists the nodes of a run, waits for their state, and injects faults into them and their links.
type nodeSet struct {
	*supervisor
	// StartCluster sets both.
	Cluster *devcluster.Cluster
	Network *netproxy.Network

	retired []*devcluster.Node // guarded by mutex
}

// Retire excludes a node from the final verification, as after its removal from the member list.
func (ns *nodeSet) Retire(n *Node) {
	ns.mutex.Lock()
	defer ns.mutex.Unlock()
	ns.retired = append(ns.retired, n)
}

// GetNodes returns the nodes that have one of roles and are not retired.
func (ns *nodeSet) GetNodes(roles ...membership.Role) []*Node {
	ns.mutex.Lock()
	defer ns.mutex.Unlock()
	return Exclude(ns.Cluster.FilterByRole(roles...), ns.retired...)
}

// GetVoters returns the voters.
func (ns *nodeSet) GetVoters() []*Node { return ns.GetNodes(membership.RoleVoter) }

// GetReadOnlyNodes returns the followers and leaves.
func (ns *nodeSet) GetReadOnlyNodes() []*Node {
	return ns.GetNodes(membership.RoleFollower, membership.RoleLeaf)
}

// GetFeedServers returns those of the followers that are feed servers.
func (ns *nodeSet) GetFeedServers() []*Node {
	return slices.DeleteFunc(ns.GetNodes(membership.RoleFollower), func(n *Node) bool { return !n.FeedServer })
}

// GetReplicas returns the voters, followers and leaves.
func (ns *nodeSet) GetReplicas() []*Node { return append(ns.GetVoters(), ns.GetReadOnlyNodes()...) }

// Exclude returns nodes without those in excluded.
func Exclude(nodes []*Node, excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(excluded, n) })
}

// SelectNodes selects the hosts of nodes.
func SelectNodes(nodes ...*Node) netproxy.Selector {
	hosts := make([]*netproxy.Host, len(nodes))
	for index, n := range nodes {
		hosts[index] = n.Host
	}
	return netproxy.Hosts(hosts...)
}

// WaitForLeader returns the voter that leads in the highest term.
func (ns *nodeSet) WaitForLeader() (leader *Node) {
	ns.WaitUntil("a voter leads", func(ctx context.Context) (err error) {
		leader, err = ns.Cluster.WaitForLeader(ctx)
		return err
	})
	return leader
}

// DrawNonLeaders returns the voters other than the leader, in a seeded order.
func (r *Run) DrawNonLeaders() []*Node { return Exclude(Shuffle(r, r.GetVoters()), r.WaitForLeader()) }

// WaitForWrites waits until a write that begins after this call is acknowledged, and returns its log index.
func (r *Run) WaitForWrites() (logIndex uint64) {
	r.WaitUntil("a write is acknowledged", func(ctx context.Context) (err error) {
		logIndex, err = r.Admin.Put(ctx, "probe", nil)
		return err
	})
	return logIndex
}

// WaitForCatchUp waits until nodes are ready and have applied a write that begins after that.
func (r *Run) WaitForCatchUp(nodes ...*Node) {
	r.WaitUntil("nodes are ready", func(ctx context.Context) error { return devcluster.WaitUntilReady(ctx, nodes...) })
	r.WaitForLogIndex(r.WaitForWrites(), slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Role == membership.RoleRelay })...)
}

// WaitForLogIndex waits until nodes have applied logIndex.
func (ns *nodeSet) WaitForLogIndex(logIndex uint64, nodes ...*Node) {
	ns.WaitUntil("nodes catch up", func(ctx context.Context) error {
		return devcluster.WaitForLogIndex(ctx, logIndex, nodes...)
	})
}

// MeasureResume records, for each node, the time from faultTime until it has
// applied a write that began after this call, and so after the fault.
func (r *Run) MeasureResume(limit Limit, faultTime time.Duration, nodes ...*Node) {
	r.measureLogIndex(limit, faultTime, r.WaitForWrites(), nodes...)
}

func (r *Run) measureLogIndex(limit Limit, start time.Duration, logIndex uint64, nodes ...*Node) {
	ForEach(r, nodes, func(n *Node) {
		r.WaitForLogIndex(logIndex, n)
		r.Measure(limit, start)
		if elapsed := r.Now() - start; limit.Max > 0 && elapsed > limit.Max {
			r.Logf("%s resumed only after %v", n.Name, elapsed.Round(time.Millisecond))
		}
	})
}

// StartNodes starts those of nodes that are not running. It does not wait for them.
func (ns *nodeSet) StartNodes(nodes ...*Node) {
	for _, n := range nodes {
		if !n.IsRunning() {
			ns.Must(n.Start())
		}
	}
}

// KillNodes sends SIGKILL to all of nodes at once and waits for them to exit.
func (r *Run) KillNodes(nodes ...*Node) {
	ForEach(r, nodes, func(n *Node) {
		if err := n.CheckNotCrashed(); err != nil {
			r.Failf("crash", "%v", err)
		}
		n.Kill()
	})
}

// Pause stops a node's process until resume is called.
func (ns *nodeSet) Pause(n *Node) (resume func()) {
	ns.Must(n.Pause())
	return ns.HealAtEnd(func() { _ = n.Resume() })
}

// AddRules applies network rules until heal is called.
func (ns *nodeSet) AddRules(rules ...netproxy.Rule) (heal func()) {
	return ns.HealAtEnd(ns.Network.AddRules(rules...))
}

// Partition drops all traffic between two groups of hosts until heal is called.
func (ns *nodeSet) Partition(first, second netproxy.Selector) (heal func()) {
	return ns.HealAtEnd(ns.Network.Partition(first, second))
}

// Isolate drops all traffic between the selected hosts and the others until heal is called.
func (ns *nodeSet) Isolate(hosts netproxy.Selector) (heal func()) {
	return ns.Partition(hosts, netproxy.Except(hosts))
}
