package transport_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/relay"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

var (
	logsDebug = flag.Bool("debug-log", false, "log every dial failure and connection end")
	fleetSize = flag.Int("fleet-size", 100, "number of read-only nodes in TestTrafficPerNodeDoesNotGrowWithTheFleet")
)

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	goleak.VerifyTestMain(m)
}

// cluster is a set of transports on a simulated network. Time is simulated too,
// so the durations that tests assert do not depend on the machine.
type cluster struct {
	t           *testing.T
	network     *simnet.Network
	id          identity.ClusterID
	nodes       map[string]*node
	members     *membership.List
	relayConfig relay.Config
}

type node struct {
	*transport.Transport
	name   string
	key    identity.Key
	config transport.Config
	relay  *relay.Server
}

// runCluster runs test with a member per name; a name starts with its role.
// One-way delay is 10 ms. Only relays and voters have configured addresses.
func runCluster(t *testing.T, names string, test func(*testing.T, *cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, network: simnet.New(), id: identity.NewClusterID(), nodes: map[string]*node{}}
		c.network.SetDefaultDelay(10 * time.Millisecond)
		var members []membership.Member
		var seeds []transport.Seed
		for name := range strings.FieldsSeq(names) {
			added := c.addNode(name)
			member := membership.Member{Name: name, Key: added.key, Role: added.config.Role}
			if member.Role == membership.RoleClient {
				member.Read = membership.AllPrefixes
			}
			members = append(members, member)
			if role := added.config.Role; role == membership.RoleVoter || role == membership.RoleRelay {
				seeds = append(seeds, transport.Seed{Key: added.key, Role: role, Addresses: []string{added.config.ListenAddress}})
			}
		}
		for _, node := range c.nodes {
			node.config.Seeds = seeds
		}
		var err error
		c.members, err = membership.NewList(members)
		require.NoError(t, err)
		defer func() {
			for _, node := range c.nodes {
				node.stop()
			}
			require.Zero(t, c.network.CountSockets(), "sockets left open")
		}()
		test(t, c)
	})
}

// addNode creates a node that is not in the member list.
func (c *cluster) addNode(name string) *node {
	config := transport.Config{PrivateKey: identity.GeneratePrivateKey(), ClusterID: c.id, Network: c.network.Host(name)}
	require.NoError(c.t, config.Role.UnmarshalText([]byte(strings.TrimRight(name, "0123456789"))))
	if config.Role != membership.RoleClient {
		config.ListenAddress = name + ":1"
	}
	if *logsDebug {
		config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", name)
	}
	c.nodes[name] = &node{name: name, key: config.PrivateKey.Public(), config: config}
	return c.nodes[name]
}

// addNodeWithSameKey creates a second process, on its own host, with the key of original.
func (c *cluster) addNodeWithSameKey(name string, original *node) *node {
	duplicate := c.addNode(name)
	duplicate.key, duplicate.config.PrivateKey, duplicate.config.Seeds = original.key, original.config.PrivateKey, original.config.Seeds
	return duplicate
}

// start starts a new process of the node, which echoes the frames of every stream.
func (c *cluster) start(name string) *node {
	started := c.nodes[name]
	var err error
	started.Transport, err = transport.New(started.config)
	require.NoError(c.t, err)
	started.SetMembers(c.members)
	for streamType := transport.StreamRaftControl; streamType <= transport.StreamBackup; streamType++ {
		started.Handle(streamType, echoFrames)
	}
	if started.config.Role == membership.RoleRelay {
		started.relay, err = relay.New(started.Transport, c.relayConfig)
		require.NoError(c.t, err)
	}
	require.NoError(c.t, started.Start())
	return started
}

// startAll starts every node that is not running, and lets them connect.
func (c *cluster) startAll() {
	for name, node := range c.nodes {
		if node.Transport == nil {
			c.start(name)
		}
	}
	time.Sleep(3 * time.Second)
}

func (n *node) stop() {
	if n.Transport != nil {
		n.Close()
	}
	if n.relay != nil {
		n.relay.Close()
	}
}

// crash stops a node without its peers hearing of it.
func (c *cluster) crash(name string) {
	c.network.BlackHole(name)
	c.nodes[name].stop()
}

// changeMembers installs the next list at every running node.
func (c *cluster) changeMembers(change func([]membership.Member) []membership.Member) {
	var err error
	c.members, err = c.members.Replace(change(slices.Clone(c.members.Members())))
	require.NoError(c.t, err)
	for _, node := range c.nodes {
		if node.Transport != nil {
			node.SetMembers(c.members)
		}
	}
}

func echoFrames(stream *transport.Stream) {
	for {
		frameType, payload, err := stream.ReadFrame()
		if err != nil || stream.WriteFrame(frameType, payload) != nil || stream.Flush() != nil {
			return
		}
	}
}

func discardFrames(stream *transport.Stream) {
	for {
		if _, _, err := stream.ReadFrame(); err != nil {
			return
		}
	}
}

func exchangeFrame(stream *transport.Stream) error {
	if err := errors.Join(stream.WriteFrame(7, []byte("pi"), []byte("ng")), stream.Flush()); err != nil {
		return err
	}
	frameType, payload, err := stream.ReadFrame()
	if err == nil && (frameType != 7 || string(payload) != "ping") {
		return fmt.Errorf("echo has type %d and payload %q", frameType, payload)
	}
	return err
}

// tryConnect opens a stream and exchanges one frame on it.
func (n *node) tryConnect(target *node, streamType transport.StreamType) (*transport.Stream, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	stream, err := n.OpenStream(ctx, target.key, streamType)
	if err != nil {
		return nil, err
	}
	if err := exchangeFrame(stream); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

func (n *node) connect(t *testing.T, target *node, streamType transport.StreamType) *transport.Stream {
	t.Helper()
	stream, err := n.tryConnect(target, streamType)
	require.NoError(t, err)
	return stream
}

// reconnect retries as the users of a stream do.
func (n *node) reconnect(t *testing.T, target *node, streamType transport.StreamType) *transport.Stream {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		stream, err := n.tryConnect(target, streamType)
		if err == nil {
			return stream
		}
		require.True(t, time.Now().Before(deadline), "last error: %v", err)
	}
}

// listConnections returns the connections of one lane to target.
func (n *node) listConnections(target *node, lane string) []transport.ConnectionStatus {
	status, _ := n.GetPeer(target.key)
	return slices.DeleteFunc(status.Connections, func(conn transport.ConnectionStatus) bool { return conn.Lane != lane })
}

func (n *node) getPath(target *node) string {
	status, _ := n.GetPeer(target.key)
	return status.Path
}

func measureDuration(action func()) time.Duration {
	startTime := time.Now()
	action()
	return time.Since(startTime)
}
