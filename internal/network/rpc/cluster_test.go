package rpc_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/nativeapi"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

const oneWayDelay = 10 * time.Millisecond

type doneFunc = func(*protocol.Response, error)

// fakeCluster has real transports and front ends on a simulated network, and one
// shared log in place of consensus. Nodes v0 to v2 are voters, and leaf is a leaf.
type fakeCluster struct {
	clientVersion version.Protocol // 0 for the current one

	t         *testing.T
	network   *simnet.Network
	clusterID identity.ClusterID
	clientKey identity.PrivateKey
	members   *membership.List
	voters    []*fakeNode
	leaf      *fakeNode
	// memberListDelay is how long a client takes to receive a member list.
	memberListDelay time.Duration

	mutex       sync.Mutex                   // guards the fields below and those of the nodes
	log         [][]byte                     // the key of each applied write; the first has log index 2
	sessions    map[uint64]map[uint64]uint64 // session -> sequence -> log index
	lastSession uint64
	lostAddress string // a dial to it that starts now never completes
	lastID      protocol.RequestID
	// clusterVersion, if set, is in every view, and lets a write open its session.
	clusterVersion version.Protocol

	serveWatch func(*fakeNode, sendFunc) error // if set, it serves every watch
}

type fakeNode struct {
	cluster    *fakeCluster
	name       string
	key        identity.Key
	transport  *transport.Transport
	server     *nativeapi.Server
	ownMembers atomic.Pointer[membership.List] // replaces the list of the cluster
	// projections, if set, has followed the lists up to ownMembers.
	projections atomic.Pointer[projection.Tracker]

	leader       identity.Key
	term         uint64
	isInMinority bool
	// stalledAt, if not 0, is the log index at which the node lost contact with the others.
	stalledAt uint64
	// intercept, if it returns true, has taken over the request. It runs under the mutex.
	intercept  func(request *protocol.Request, done doneFunc) bool
	lastEarly  service.EarlyReceiver // of the last write
	lastCaller service.Caller

	appliedEntry   protocol.EntryID
	appliedChanged chan struct{}
}

func startFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{
		t: t, network: simnet.New(), clusterID: identity.NewClusterID(), clientKey: identity.GeneratePrivateKey(),
		sessions: map[uint64]map[uint64]uint64{},
	}
	c.network.SetDefaultDelay(oneWayDelay)
	members := []membership.Member{
		{Name: "client", Key: c.clientKey.Public(), Role: membership.RoleClient, Read: membership.AllPrefixes},
	}
	var nodes []*fakeNode
	for _, name := range []string{"v0", "v1", "v2", "leaf"} {
		privateKey, role := identity.GeneratePrivateKey(), membership.RoleVoter
		if name == "leaf" {
			role = membership.RoleLeaf
		}
		keyed, err := transport.New(transport.Config{
			PrivateKey: privateKey, ClusterID: c.clusterID, Role: role, Network: c.network.Host(name), ListenAddress: name + ":1",
		})
		require.NoError(t, err)
		nodes = append(nodes, &fakeNode{cluster: c, name: name, key: privateKey.Public(), transport: keyed})
		members = append(members, membership.Member{Name: name, Key: privateKey.Public(), Role: role, Addresses: []string{name + ":1"}})
	}
	var err error
	c.members, err = membership.NewList(members)
	require.NoError(t, err)
	c.voters, c.leaf = nodes[:3], nodes[3]
	c.elect(c.voters[0], c.voters...)
	for _, node := range nodes {
		node.transport.SetMembers(c.members)
		node.server = nativeapi.Register(node.transport, node)
		require.NoError(t, node.transport.Start())
		t.Cleanup(func() {
			node.server.Close()
			node.transport.Close()
		})
	}
	return c
}

type clientNetwork struct {
	transport.Network
	cluster *fakeCluster
}

func (n clientNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	var isLost bool
	n.cluster.update(func() { isLost = address == n.cluster.lostAddress })
	if isLost {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}

// newClient returns a client on the host "client". Its only seed is v1, so it must learn the other nodes.
func (c *fakeCluster) newClient(config rpc.Config) *rpc.Client {
	return c.newSeededClient(config, c.voters[1])
}

func (c *fakeCluster) newSeededClient(config rpc.Config, nodes ...*fakeNode) *rpc.Client {
	var seeds []transport.Seed
	for _, node := range nodes {
		seeds = append(seeds, transport.Seed{Key: node.key, Role: membership.RoleVoter, Addresses: []string{node.name + ":1"}})
		config.Seeds = append(config.Seeds, node.key)
	}
	keyed, err := transport.New(transport.Config{
		PrivateKey: c.clientKey, ClusterID: c.clusterID, Role: membership.RoleClient, Network: clientNetwork{c.network.Host("client"), c},
		Seeds: seeds, MaxVersion: c.clientVersion,
	})
	require.NoError(c.t, err)
	require.NoError(c.t, keyed.Start())
	config.Transport, config.OnMembers = keyed, func(members *membership.List) {
		time.Sleep(c.memberListDelay)
		keyed.SetMembers(members)
	}
	client := rpc.New(config)
	c.t.Cleanup(func() {
		client.Close()
		keyed.Close()
	})
	return client
}

func (c *fakeCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// elect makes leader, or no one if it is nil, the leader of a new term for the informed nodes.
func (c *fakeCluster) elect(leader *fakeNode, informed ...*fakeNode) {
	c.update(func() {
		term := 1 + max(c.voters[0].term, c.voters[1].term, c.voters[2].term)
		for _, node := range informed {
			node.leader, node.term = identity.Key{}, term
			if leader != nil {
				node.leader = leader.key
			}
		}
	})
}

func (c *fakeCluster) listAppliedKeys() (keys []string) {
	c.update(func() {
		for _, key := range c.log {
			keys = append(keys, string(key))
		}
	})
	return keys
}

func (n *fakeNode) setIntercept(intercept func(*protocol.Request, doneFunc) bool) {
	n.cluster.update(func() { n.intercept = intercept })
}

func (n *fakeNode) Members() *membership.List { return cmp.Or(n.ownMembers.Load(), n.cluster.members) }

func (n *fakeNode) GetProjections() *projection.Tracker {
	if tracker := n.projections.Load(); tracker != nil {
		return tracker
	}
	tracker := &projection.Tracker{}
	tracker.Add(n.Members())
	return tracker
}

func (n *fakeNode) GetView() (view protocol.View) {
	n.cluster.update(func() {
		view = protocol.View{Term: n.term, Leader: n.leader, MembersVersion: n.Members().Version(), IsInMinority: n.isInMinority}
		view.ClusterVersion = n.cluster.clusterVersion
	})
	return view
}

func (n *fakeNode) getLogIndexLocked() uint64 {
	if n.stalledAt != 0 {
		return n.stalledAt
	}
	return uint64(len(n.cluster.log)) + record.InitialLogIndex
}

func (n *fakeNode) Submit(_ context.Context, caller service.Caller, request *protocol.Request, done doneFunc) {
	n.cluster.mutex.Lock()
	n.lastEarly, n.lastCaller = caller.Early, caller
	if n.intercept != nil && n.intercept(request, done) {
		n.cluster.mutex.Unlock()
		return
	}
	response, err := n.executeLocked(request)
	n.cluster.mutex.Unlock()
	done(response, err)
}

// executeLocked answers a read with the node's name in Status.
func (n *fakeNode) executeLocked(request *protocol.Request) (*protocol.Response, error) {
	c, id := n.cluster, request.ID
	switch {
	case !request.NeedsLeader():
		if logIndex := n.getLogIndexLocked(); logIndex < request.Read.MinIndex {
			return nil, &protocol.Error{Code: protocol.CodeBehind, Index: request.Read.MinIndex, LogIndex: logIndex}
		}
		if n.stalledAt != 0 && !request.Read.Local {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "%s lags", n.name)
		}
		return &protocol.Response{LogIndex: n.getLogIndexLocked(), Status: []byte(n.name)}, nil
	case n.leader != n.key:
		return nil, protocol.Errorf(protocol.CodeNotLeader, "%s is not the leader", n.name)
	case request.Kind == protocol.KindOpenSession:
		c.lastSession++
		c.sessions[c.lastSession] = map[uint64]uint64{}
		return &protocol.Response{Session: c.lastSession}, nil
	case request.Kind != protocol.KindTxn:
		delete(c.sessions, id.Session)
		return &protocol.Response{}, nil
	}
	if id.SessionTime != 0 && c.sessions[id.Session] == nil {
		c.sessions[id.Session] = map[uint64]uint64{}
	}
	outcomes := c.sessions[id.Session]
	if outcomes == nil || id.Sequence < id.FirstPending {
		return nil, protocol.Errorf(protocol.CodeRequestIDExpired, "session %d has expired", id.Session)
	}
	c.lastID, c.lastID.Fence = id, protocol.Fence{} // whose ID is random
	if outcomes[id.Sequence] == 0 {
		c.log = append(c.log, request.Txn.Then[0].Key)
		outcomes[id.Sequence] = uint64(len(c.log)) + record.InitialLogIndex
	}
	return &protocol.Response{LogIndex: outcomes[id.Sequence]}, nil
}

// Watch puts the node's name in the value of each event. A leaf's log starts at index 4.
func (n *fakeNode) Watch(ctx context.Context, _ service.Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error {
	var serveWatch func(*fakeNode, sendFunc) error
	n.cluster.update(func() { serveWatch = n.cluster.serveWatch })
	if serveWatch != nil {
		return serveWatch(n, send)
	}
	if n == n.cluster.leaf && request.StartIndex < 4 {
		return protocol.NewCompactedError(request.StartIndex, 4)
	}
	response, sentAt := &protocol.WatchResponse{LogIndex: request.StartIndex - 1}, time.Time{}
	for ctx.Err() == nil {
		if len(response.Events) > 0 || time.Since(sentAt) >= request.ProgressInterval {
			if err := send(response); err != nil {
				return err
			}
			response.Events, sentAt = nil, time.Now()
		}
		if request.EndIndex != 0 && response.LogIndex >= request.EndIndex {
			return nil
		}
		time.Sleep(5 * time.Millisecond)
		n.cluster.update(func() {
			if response.LogIndex < n.getLogIndexLocked() {
				response.LogIndex++
				keyValue := record.KeyValue{Key: n.cluster.log[response.LogIndex-2], Value: []byte(n.name), ModIndex: response.LogIndex}
				response.Events = []protocol.WatchEvent{{Change: record.Change{Kind: record.KindPut, KeyValue: keyValue}}}
			}
		})
	}
	return ctx.Err()
}

func newPut(key any, value ...byte) *protocol.Request {
	put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: fmt.Append(nil, key)}, Value: value}
	return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{put}}}
}

func newRead(isLocal bool) *protocol.Request {
	return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}, Read: protocol.ReadOptions{Local: isLocal}}
}

func requireSuccess(t *testing.T, client *rpc.Client, request *protocol.Request) *protocol.Response {
	t.Helper()
	response, err := client.Execute(t.Context(), request)
	require.NoError(t, err)
	return response
}

// submitPuts starts puts of the keys from first up to end, one per interval, and returns a function that waits for their errors.
func submitPuts(t *testing.T, client *rpc.Client, first, end int, interval time.Duration) (wait func() []error) {
	results := make(chan error, end-first)
	go func() {
		for key := first; key < end; key++ {
			client.Submit(t.Context(), newPut(key), func(_ *protocol.Response, err error) { results <- err })
			time.Sleep(interval)
		}
	}()
	return func() (errs []error) {
		for range end - first {
			if err := <-results; err != nil {
				errs = append(errs, err)
			}
		}
		return errs
	}
}

// GetAppliedEntry returns what setAppliedEntry has set.
func (n *fakeNode) GetAppliedEntry() (entry protocol.EntryID, changed <-chan struct{}) {
	n.cluster.update(func() {
		if n.appliedChanged == nil {
			n.appliedChanged = make(chan struct{})
		}
		entry, changed = n.appliedEntry, n.appliedChanged
	})
	return entry, changed
}

func (n *fakeNode) GetCommittedEntry() (protocol.EntryID, <-chan struct{}) {
	return n.GetAppliedEntry()
}

func (n *fakeNode) setAppliedEntry(entry protocol.EntryID) {
	n.cluster.update(func() {
		if n.appliedChanged != nil {
			close(n.appliedChanged)
		}
		n.appliedEntry, n.appliedChanged = entry, nil
	})
}
