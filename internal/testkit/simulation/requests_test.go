package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc/rpctest"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/chaos"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// requestTimeout is above the Go client's own retry timeout.
const requestTimeout = 6 * time.Second

// registerKeys are written and read by every client. The leaf holds the first two.
var registerKeys = []string{leafPrefix + "route", leafPrefix + "load", optionalPrefix + "route", privateKey}

type request = chaos.Attempt

func newRead(kind history.Kind, key string) request {
	return request{Request: history.Request{Kind: kind, Key: key}}
}

func (c *cluster) newPut(key string) request {
	return request{Request: history.Request{Kind: history.Put, Key: key, WriteID: c.lastWriteID.Add(1)}}
}

// newInsert returns the only put of a new key.
func (c *cluster) newInsert() request {
	insert := c.newPut("")
	insert.Key = fmt.Sprintf("%s%d/job/%d", recordedPrefix, 1+insert.WriteID%3, insert.WriteID)
	return insert
}

func (c *cluster) newSwap(key string, expected history.Version) request {
	swap := c.newPut(key)
	swap.Kind, swap.ExpectedWriteID, swap.ExpectedModIndex = history.CompareAndSwap, expected.WriteID, expected.ModIndex
	return swap
}

// execute sends r through a Go client and records it.
func (c *cluster) execute(sender *siteClient, r request, timeout time.Duration) history.Result {
	r.Node = sender.name // the Go client's local reads are monotonic across nodes
	finish := c.recorder.Begin(r.Request)
	result := r.SendThroughClient(sender.Client, timeout)
	finish(result)
	return result
}

// beginRequest records a request to m.
func (m *machine) beginRequest(r request) (finish func(history.Result)) {
	r.Node = m.name
	return m.cluster.recorder.Begin(r.Request)
}

// dialEtcd connects to the etcd listener of m from the host of m.
func (c *cluster) dialEtcd(m *machine) *grpc.ClientConn {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		return m.simulated.Dial(ctx, c.network.getAddress(m.host)+etcdPort)
	}
	connection, err := grpc.NewClient("passthrough:///"+m.name,
		grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	return connection
}

// executeThroughEtcd records a call from the machine m itself, whose node forwards a write to the leader.
func (c *cluster) executeThroughEtcd(m *machine, r request) {
	connection := c.dialEtcd(m)
	defer connection.Close()
	finish := m.beginRequest(r)
	result := r.SendThroughEtcd(connection, requestTimeout)
	if finish(result); result.Err == nil {
		c.counters.add("etcd results", 1)
	}
}

func listSeeds(machines []*machine) (seeds []transport.Seed) {
	for _, m := range machines {
		seeds = append(seeds, transport.Seed{Key: m.member.Key, Role: m.member.Role, Addresses: m.member.Addresses})
	}
	return seeds
}

func (c *cluster) startProbe() {
	probeKey, err := identity.LoadPrivateKey(c.clientConfig.KeyFile)
	require.NoError(c.t, err)
	c.probe, err = transport.New(transport.Config{
		PrivateKey: probeKey, ClusterID: c.clientConfig.ClusterID, Role: membership.RoleClient, Seeds: listSeeds(c.listMachines()),
		Network: c.network.addHost("probe", observerSite).simulated, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(c.t, err)
	require.NoError(c.t, c.probe.Start())
	c.t.Cleanup(func() { c.probe.Close() })
}

// executeOnNode records one attempt at a read or a put on m. The Go client would hide
// a node that went backwards, and its retry a refused write that applied anyway.
func (c *cluster) executeOnNode(m *machine, r request, timeout time.Duration) history.Result {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	operation := protocol.Operation{Kind: protocol.OperationRange, KeyRange: protocol.KeyRange{Key: []byte(r.Key)}}
	if r.Kind == history.Put {
		operation.Kind, operation.Value = protocol.OperationPut, chaos.NewValue(r.WriteID)
	}
	finish := m.beginRequest(r)
	response, err := rpctest.ExecuteOnce(ctx, c.probe, m.member.Key, &protocol.Request{
		Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{operation}},
		Read: protocol.ReadOptions{Local: r.Kind == history.LocalRead, MinIndex: r.MinIndex, MaxStaleness: r.MaxStaleness},
	})
	result := history.Result{Outcome: history.NotApplied, Err: err}
	if code := protocol.GetCode(err); err == nil {
		result.Outcome, result.LogIndex = history.Acknowledged, response.LogIndex
		for _, found := range response.Txn.Results[0].KeyValues {
			result.Observed = chaos.ParseVersion(found.Value, found.ModIndex, found.Version)
		}
	} else if r.Kind == history.Put && (code == 0 || code == protocol.CodeUnknownOutcome) {
		result.Outcome = history.Unknown
	}
	if finish(result); err == nil && m.member.Role == membership.RoleLeaf && r.Key == privateKey {
		c.failf("grant", "%v answered a read of %q, which it does not hold", m, r.Key)
	}
	return result
}

// startOnNode does not wait for the result, so a silent node does not delay the requests to the others.
func (c *cluster) startOnNode(m *machine, r request, delay time.Duration) {
	c.nodeRequests.Go(func() {
		time.Sleep(delay)
		c.executeOnNode(m, r, 2*time.Second)
	})
}

func drawRead(random *rand.Rand) request {
	r := newRead(drawItem(random, history.Read, history.LocalRead, history.LocalRead), drawItem(random, registerKeys...))
	if r.Kind == history.LocalRead {
		r.MaxStaleness = drawItem(random, 0, 0, 0, 100*time.Millisecond, 500*time.Millisecond)
	}
	return r
}

// writeFiller makes one attempt to write byteCount incompressible bytes. The state hashes cover them.
func (c *cluster) writeFiller(random *rand.Rand, keyFormat string, byteCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	valueBytes := int(c.settings.RetentionBytes / 8)
	var writes sync.WaitGroup
	for index := range byteCount / valueBytes {
		value := make([]byte, 0, valueBytes)
		for len(value) < valueBytes {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
		writes.Go(func() { _, _ = c.admin.Put(ctx, fmt.Sprintf(keyFormat, index), value) })
		time.Sleep(electionTimeout / 3 * time.Duration(valueBytes) / time.Duration(byteCount))
	}
	writes.Wait()
}
