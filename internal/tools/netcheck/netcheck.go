// Package netcheck tests, from one member's machine, each address through which that member can reach the cluster.
//
// It needs no cluster and changes nothing: it opens no connection, and only reads the member's files.
package netcheck

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
)

// localSocketAddress is the Path.Address of a leaf's local socket.
const localSocketAddress = "local socket"

// Path is the result for one address. Scripts depend on its names.
type Path struct {
	Role    membership.Role `json:"role"`
	Key     identity.Key    `json:"key"`
	Address string          `json:"address"`
	// IsUsable means that the node has proved its key and admits the member.
	IsUsable          bool          `json:"usable"`
	HandshakeDuration time.Duration `json:"handshake_ns,omitempty"`
	// HasQuorum is nil if the node was not asked, or has protocol version 2.
	HasQuorum *bool  `json:"quorum,omitempty"`
	Error     string `json:"error,omitempty"`
	// Advice names what would make the path usable.
	Advice string `json:"advice,omitempty"`
}

// IsLocal reports whether the path ends on this machine, and so does not lead to the cluster.
func (p *Path) IsLocal() bool { return p.Address == localSocketAddress }

// ReachesCluster reports whether the member can use the cluster through the path.
func (p *Path) ReachesCluster() bool {
	return p.IsUsable && p.Role != membership.RoleLeaf && (p.HasQuorum == nil || *p.HasQuorum)
}

// Report is the result of a check.
type Report struct {
	IsReachable bool   `json:"reachable"`
	Paths       []Path `json:"paths"`
}

// Member is the member whose paths are tested.
type Member struct {
	config    node.Config
	cachePath string
	// namedNodes are the [nodes] of a client.
	namedNodes []client.Seed
}

// NewNode returns the member of a node's config.
func NewNode(config node.Config) Member {
	return Member{config: config, cachePath: config.GetPeerCachePath()}
}

// NewClient returns the member of a client's config.
func NewClient(clientConfig client.Config) Member {
	var member Member
	member.config, member.cachePath = node.ConvertClientConfig(clientConfig)
	for _, name := range slices.Sorted(maps.Keys(clientConfig.Nodes)) {
		member.namedNodes = append(member.namedNodes, clientConfig.Nodes[name])
	}
	return member
}

// Check tests every path at once.
func (m Member) Check(ctx context.Context) (*Report, error) {
	privateKey, err := identity.LoadPrivateKey(m.config.KeyFile)
	if err != nil {
		return nil, err
	}
	cluster := enrolclient.Client{
		Network: transport.NewProxyNetwork(m.config.DialProxy),
		Seeds:   m.config.ListKnownSeeds(m.cachePath, privateKey),
	}
	keyed, err := transport.New(transport.Config{
		PrivateKey: privateKey, ClusterID: m.config.ClusterID, Role: membership.RoleClient,
		Seeds: m.config.Seeds, PeerCache: transport.FileCache(m.cachePath), Network: cluster.Network,
	})
	if err != nil {
		return nil, err
	}
	defer keyed.Close()
	report := &Report{Paths: m.listPaths(privateKey.Public(), cluster.Seeds)}
	var checks sync.WaitGroup
	for index := range report.Paths {
		checks.Go(func() { m.checkPath(ctx, keyed, &cluster, &report.Paths[index]) })
	}
	checks.Wait()
	report.IsReachable = slices.ContainsFunc(report.Paths, func(path Path) bool { return path.ReachesCluster() })
	return report, ctx.Err()
}

// listPaths returns the relays first, and the local sockets last.
func (m Member) listPaths(self identity.Key, seeds []transport.Seed) []Path {
	var paths, localPaths []Path
	hasLocalSockets := runtime.GOOS == "linux" && !m.config.RelayOnly
	if hasLocalSockets && m.config.Role == membership.RoleLeaf {
		localPaths = append(localPaths, Path{Role: membership.RoleLeaf, Key: self, Address: localSocketAddress})
	}
	seeds = slices.Clone(seeds)
	for _, named := range m.namedNodes {
		seeds = append(seeds, transport.Seed(named))
		if hasLocalSockets && named.Role == membership.RoleLeaf && len(named.Addresses) == 0 {
			localPaths = append(localPaths, Path{Role: named.Role, Key: named.Key, Address: localSocketAddress})
		}
	}
	for _, seed := range seeds {
		isDialed := seed.Key != self && (!m.config.RelayOnly || seed.Role == membership.RoleRelay)
		for _, address := range seed.Addresses {
			if path := (Path{Role: seed.Role, Key: seed.Key, Address: address}); isDialed && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	slices.SortFunc(paths, func(a, b Path) int {
		return cmp.Or(cmp.Compare(b.Role, a.Role), strings.Compare(a.Address, b.Address))
	})
	return append(paths, localPaths...)
}

func (m Member) checkPath(ctx context.Context, keyed *transport.Transport, cluster *enrolclient.Client, path *Path) {
	address := path.Address
	if path.IsLocal() {
		address = ""
	}
	check := keyed.CheckAddress(ctx, path.Key, address)
	path.IsUsable, path.HandshakeDuration = check.Err == nil, check.HandshakeDuration
	if !path.IsUsable {
		path.Error, path.Advice = describeFailure(check), m.selectAdvice(path, check)
		return
	}
	if path.Role == membership.RoleLeaf {
		return
	}
	err := cluster.ProbeQuorum(ctx, path.Key, address)
	if errors.Is(err, transport.ErrVersion) {
		return
	}
	if path.HasQuorum = new(err == nil); err != nil {
		path.Error, path.Advice = "no quorum behind it: "+err.Error(), adviceNoQuorum
	}
}
