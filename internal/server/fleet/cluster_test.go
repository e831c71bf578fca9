package fleet

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/relay"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

const oneWayDelay = 10 * time.Millisecond

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	m.Run()
}

// testCluster runs real transports and Servers in simulated time. The tests set each node's
// upstream, and the log index grows by one per millisecond.
type testCluster struct {
	t         *testing.T
	network   *simnet.Network
	members   *membership.List
	nodes     map[string]*testNode
	startTime time.Time
}

type testNode struct {
	*transport.Transport
	key    identity.Key
	config transport.Config
	server *Server
	stop   func()

	mutex      sync.Mutex // guards the fields below
	report     Report
	applyDelay time.Duration
}

// runCluster runs test with a member for each "NAME" or "NAME<UPSTREAM" of layout. A name starts with its
// role. voter1 leads, client1 is an admin, and only voter1 and the relays have configured addresses.
func runCluster(t *testing.T, layout string, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(), nodes: map[string]*testNode{}, startTime: time.Now().Add(-time.Hour)}
		c.network.SetDefaultDelay(oneWayDelay)
		clusterID := identity.NewClusterID()
		var members []membership.Member
		var seeds []transport.Seed
		for field := range strings.FieldsSeq(layout + " client1 client2") {
			name, upstream, hasUpstream := strings.Cut(field, "<")
			privateKey := identity.GeneratePrivateKey()
			member := membership.Member{Name: name, Key: privateKey.Public(), Admin: name == "client1"}
			require.NoError(t, member.Role.UnmarshalText([]byte(strings.TrimRight(name, "0123456789"))))
			n := &testNode{
				key: member.Key, report: Report{Key: member.Key, IsReady: true},
				config: transport.Config{PrivateKey: privateKey, ClusterID: clusterID, Role: member.Role, Network: c.network.Host(name)},
			}
			if hasUpstream {
				n.report.Upstream = c.nodes[upstream].key
			}
			if member.Role != membership.RoleClient {
				n.config.ListenAddress = name + ":1"
			}
			if name == "voter1" || member.Role == membership.RoleRelay {
				seeds = append(seeds, transport.Seed{Key: member.Key, Role: member.Role, Addresses: []string{n.config.ListenAddress}})
			}
			members, c.nodes[name] = append(members, member), n
		}
		var err error
		c.members, err = membership.NewList(members)
		require.NoError(t, err)
		for name, n := range c.nodes {
			n.config.Seeds = seeds
			c.startNode(name)
		}
		time.Sleep(10 * time.Second)
		test(t, c)
	})
}

func (c *testCluster) startNode(name string) {
	n := c.nodes[name]
	keyed, err := transport.New(n.config)
	require.NoError(c.t, err)
	closers := []func(){func() { keyed.Close() }}
	if n.config.Role != membership.RoleClient {
		keyed.SetMembers(c.members)
		getReport := func() Report {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.report.LogIndex = uint64((time.Since(c.startTime) - n.applyDelay).Milliseconds())
			return n.report
		}
		config := Config{Transport: keyed, GetReport: getReport, GetLogIndex: func() uint64 { return getReport().LogIndex }, Logger: slog.New(slog.DiscardHandler)}
		if n.config.Role == membership.RoleVoter {
			config.GetVoterReport = func() VoterReport {
				report := VoterReport{Term: 3, IsLeader: name == "voter1"}
				for secondsAgo := uint64(10); secondsAgo > 0; secondsAgo-- {
					report.Writes = append(report.Writes, WriteSample{LogIndex: getReport().LogIndex - 1000*secondsAgo})
				}
				return report
			}
		}
		n.server = Start(config)
		closers = append(closers, n.server.Close)
	}
	if n.config.Role == membership.RoleRelay {
		server, err := relay.New(keyed, relay.Config{})
		require.NoError(c.t, err)
		closers = append(closers, func() { server.Close() })
	}
	n.Transport, n.stop = keyed, sync.OnceFunc(func() {
		for _, close := range closers {
			close()
		}
	})
	c.t.Cleanup(n.stop)
	require.NoError(c.t, keyed.Start())
}

func (c *testCluster) updateNode(name string, update func(*testNode)) {
	n := c.nodes[name]
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(n)
}

func (c *testCluster) collectView(clientName string) *View {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	view, err := Collect(ctx, c.nodes[clientName].Transport, []identity.Key{c.nodes["voter1"].key})
	require.NoError(c.t, err)
	return view
}

// collectNode returns one row, as the admin sees it.
func (c *testCluster) collectNode(name string) *Node {
	nodes := c.collectView("client1").Nodes
	return nodes[slices.Index(listNames(nodes), name)]
}

func listNames(nodes []*Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
