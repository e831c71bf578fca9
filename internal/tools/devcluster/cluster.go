// Package devcluster runs a cluster on one machine, one process per node.
//
// Start returns once every node is ready and cluster.json is written. A node that
// dies is not restarted. On Linux no node outlives the process that started it.
// Everything lives under one directory, and starting on it again resumes the cluster.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// Sites names the sites. Nodes of each role are assigned to them in turn, so
// seven voters are placed 3/2/2.
var Sites = [3]string{"A", "B", "C"}

// SiteRTT holds the round-trip times A-B, A-C and B-C.
type SiteRTT [3]time.Duration

// ReferenceSiteRTT is the wide-area network that the performance targets assume.
var ReferenceSiteRTT = SiteRTT{20 * time.Millisecond, 30 * time.Millisecond, 45 * time.Millisecond}

const defaultReadyTimeout = 2 * time.Minute

// Options configures Start.
type Options struct {
	Directory string
	// The node counts apply only when the cluster is created. Nodes are named
	// voter-1, follower-1, leaf-1, relay-1 and so on; leaf-n holds "truck/n/".
	// If there are relays, every fifth read-only node and the last one are relay-only.
	Voters, Followers, Leaves, Relays int
	// FeedServers are followers besides those, named feed-server-1 and so on.
	FeedServers int
	// StandbyVoters marks that many of the feed servers, from the first.
	StandbyVoters int
	SiteRTT       SiteRTT
	// UseProxy routes every connection through Cluster.Network even with no SiteRTT.
	UseProxy bool
	// Executable is run as `EXECUTABLE node --config FILE`. The default is this program.
	Executable string
	// Environment is added to each node's environment.
	Environment []string
	// ReadyTimeout bounds the wait for all nodes to be ready. The default is 2 minutes.
	ReadyTimeout time.Duration
	// ConfigureNode, if not nil, may change each node's grants and settings at creation.
	ConfigureNode func(*membership.Member, *node.Config)
	// BeforeStart, if not nil, runs after the files and the network exist and before any node does.
	BeforeStart func(*Cluster) error
}

// Validate checks the directory, node counts and delays.
func (o *Options) Validate() error {
	switch {
	case o.Directory == "":
		return errors.New("the cluster directory is missing")
	case o.Voters < 1 || o.Voters > membership.MaxVoters:
		return fmt.Errorf("voters is %d, expected 1 to %d", o.Voters, membership.MaxVoters)
	case min(o.Followers, o.Leaves, o.Relays) < 0:
		return fmt.Errorf("followers, leaves and relays are %d, %d and %d, expected none to be negative", o.Followers, o.Leaves, o.Relays)
	case o.FeedServers < 0 || o.FeedServers > maxNodes:
		return fmt.Errorf("feed servers is %d, expected 0 to %d", o.FeedServers, maxNodes)
	case o.StandbyVoters < 0 || o.StandbyVoters > o.FeedServers:
		return fmt.Errorf("standby voters is %d, expected 0 to the %d feed servers", o.StandbyVoters, o.FeedServers)
	case max(o.Followers, o.Leaves, o.Relays) > maxNodes ||
		o.Voters+o.FeedServers+o.Followers+o.Leaves+o.Relays > maxNodes:
		return fmt.Errorf("followers, leaves and relays are %d, %d and %d, expected at most %d nodes in all", o.Followers, o.Leaves, o.Relays, maxNodes)
	case slices.Min(o.SiteRTT[:]) < 0:
		return fmt.Errorf("site round-trip times are %v, expected none to be negative", o.SiteRTT)
	}
	return nil
}

// Cluster is a running cluster. Its methods are safe for concurrent use, except AddNode.
type Cluster struct {
	Directory string
	// Nodes lists voters, relays, feed servers, other followers and leaves, in that order.
	Nodes []*Node
	// Network carries every connection between nodes; nil if the cluster uses no proxy.
	Network *netproxy.Network
	// IsResumed reports whether the directory already held a cluster.
	IsResumed bool

	options    Options
	layout     layout
	ports      portAllocator
	httpClient *http.Client
	stopOnce   sync.Once
}

// Start creates or resumes a cluster. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{Directory: directory, options: options, httpClient: &http.Client{Transport: &http.Transport{}}}
	if err := c.start(ctx); err != nil {
		_ = c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.openLayout(); err != nil {
		return err
	}
	if err := os.Remove(c.GetManifestPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if c.layout.UsesProxy || c.options.UseProxy || c.options.SiteRTT != (SiteRTT{}) {
		c.Network = netproxy.New()
		for index, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
			c.Network.AddRTT(netproxy.Site(Sites[pair[0]]), netproxy.Site(Sites[pair[1]]), c.options.SiteRTT[index])
		}
	}
	for _, member := range c.layout.Members {
		if err := c.attachMember(member); err != nil {
			return err
		}
	}
	if c.options.BeforeStart != nil {
		if err := c.options.BeforeStart(c); err != nil {
			return err
		}
	}
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.options.ReadyTimeout, defaultReadyTimeout))
	defer cancel()
	if err := c.waitForMembers(ctx); err != nil {
		return err
	}
	if _, err := c.WaitForLeader(ctx); err != nil {
		return err
	}
	return c.WriteManifest()
}

// waitForMembers waits until the nodes are ready, and drops those that were removed in an earlier run.
func (c *Cluster) waitForMembers(ctx context.Context) error {
	for {
		err := WaitUntilReady(ctx, c.Nodes...)
		remaining := slices.DeleteFunc(slices.Clone(c.Nodes), (*Node).hasExitedForGood)
		if err == nil || !c.IsResumed || len(remaining) == len(c.Nodes) || len(remaining) == 0 {
			return err
		}
		c.Nodes = remaining
	}
}

// Stop sends SIGTERM to every node, kills those that overrun the shutdown limit,
// and releases the ports. It keeps the files. Only the first call has an effect.
func (c *Cluster) Stop() error {
	var failures []error
	c.stopOnce.Do(func() {
		failures = make([]error, len(c.Nodes))
		var stops sync.WaitGroup
		for index, n := range c.Nodes {
			stops.Go(func() { failures[index] = n.Stop() })
		}
		stops.Wait()
		if c.Network != nil {
			c.Network.Close()
		}
		c.httpClient.CloseIdleConnections()
		c.ports.release()
	})
	return errors.Join(failures...)
}

// FilterByRole returns the nodes that have one of roles.
func (c *Cluster) FilterByRole(roles ...membership.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !slices.Contains(roles, n.Role) })
}

// FindByName returns the node with name, or nil.
func (c *Cluster) FindByName(name string) *Node {
	return c.findNode(func(n *Node) bool { return n.Name == name })
}

// FindByKey returns the node with key, or nil.
func (c *Cluster) FindByKey(key identity.Key) *Node {
	return c.findNode(func(n *Node) bool { return n.Key == key })
}

func (c *Cluster) findNode(isMatch func(*Node) bool) *Node {
	if index := slices.IndexFunc(c.Nodes, isMatch); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// GetClientConfigPath returns the config file of an admin client at one of Sites.
func (c *Cluster) GetClientConfigPath(site string) string {
	return filepath.Join(c.Directory, getClientName(site), node.ClientConfigName)
}

// AddClientHost returns the configuration of an admin client that has a host of
// its own, so that network faults can single it out. It needs Cluster.Network.
func (c *Cluster) AddClientHost(name, site string) (client.Config, *netproxy.Host, error) {
	config, err := client.LoadConfig(c.GetClientConfigPath(Sites[0]))
	if err != nil {
		return config, nil, err
	}
	if c.Network == nil {
		return config, nil, errors.New("a client host needs Options.UseProxy")
	}
	host, err := c.Network.AddHost(netproxy.HostConfig{Name: name, Site: site})
	if err == nil {
		config.DialProxy = host.ProxyAddress()
	}
	return config, host, err
}
