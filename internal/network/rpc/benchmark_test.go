package rpc_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/nativeapi"
	"github.com/delvane/peerlog/internal/server/service"
)

// acknowledgingBackend is a leader that acknowledges every request at once.
type acknowledgingBackend struct {
	nativeapi.Backend
	key     identity.Key
	members *membership.List
	// earlyCount, if set, counts the writes, which then get early outcomes.
	earlyCount *atomic.Uint64
}

var acknowledgement = &protocol.Response{LogIndex: 2, Session: 1, Txn: &protocol.TxnResult{Succeeded: true, Results: make([]protocol.OperationResult, 1)}}

func (b acknowledgingBackend) Submit(_ context.Context, caller service.Caller, _ *protocol.Request, done doneFunc) {
	if b.earlyCount == nil {
		done(acknowledgement, nil)
		return
	}
	// An entry for each write is the worst case: no two share a confirmation.
	entry := protocol.EntryID{Term: 1, Index: b.earlyCount.Add(1)}
	caller.Early.ReceiveEarly(entry, acknowledgement, nil)
	done(nil, service.ErrConfirmed)
}
func (b acknowledgingBackend) GetView() protocol.View    { return protocol.View{Term: 1, Leader: b.key} }
func (b acknowledgingBackend) Members() *membership.List { return b.members }

func (b acknowledgingBackend) GetProjections() *projection.Tracker {
	tracker := &projection.Tracker{}
	tracker.Add(b.Members())
	return tracker
}

// connectOverLoopback runs both ends in this process, with real TCP and TLS.
func connectOverLoopback(b *testing.B, earlyCount *atomic.Uint64) *rpc.Client {
	clusterID, nodeKey, clientKey := identity.NewClusterID(), identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: nodeKey.Public(), Role: membership.RoleVoter}, {Name: "client", Key: clientKey.Public(), Role: membership.RoleClient},
	})
	require.NoError(b, err)
	start := func(config transport.Config) *transport.Transport {
		config.ClusterID = clusterID
		started, err := transport.New(config)
		require.NoError(b, err)
		started.SetMembers(members)
		require.NoError(b, started.Start())
		b.Cleanup(func() { started.Close() })
		return started
	}
	node := start(transport.Config{PrivateKey: nodeKey, Role: membership.RoleVoter, ListenAddress: "127.0.0.1:0"})
	backend := acknowledgingBackend{key: nodeKey.Public(), members: members, earlyCount: earlyCount}
	b.Cleanup(nativeapi.Register(node, backend).Close)
	seed := transport.Seed{Key: nodeKey.Public(), Role: membership.RoleVoter, Addresses: []string{node.ListenAddress()}}
	client := rpc.New(rpc.Config{
		Transport: start(transport.Config{PrivateKey: clientKey, Role: membership.RoleClient, Seeds: []transport.Seed{seed}}),
		Seeds:     []identity.Key{seed.Key},
	})
	b.Cleanup(client.Close)
	return client
}

func BenchmarkPipelinedPuts(b *testing.B) {
	b.Run("final", func(b *testing.B) { runPipelinedPuts(b, nil) })
	b.Run("early", func(b *testing.B) { runPipelinedPuts(b, new(atomic.Uint64)) })
}

func runPipelinedPuts(b *testing.B, earlyCount *atomic.Uint64) {
	client, put := connectOverLoopback(b, earlyCount), newPut("key", make([]byte, 1024)...)
	var pending sync.WaitGroup
	slots := make(chan struct{}, 8192)
	done := func(_ *protocol.Response, err error) {
		if err != nil {
			b.Error(err)
		}
		<-slots
		pending.Done()
	}
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N {
		slots <- struct{}{}
		pending.Add(1)
		client.Submit(b.Context(), put, done)
	}
	pending.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
}

func BenchmarkSerialPuts(b *testing.B) {
	client, put := connectOverLoopback(b, nil), newPut("key", make([]byte, 1024)...)
	for b.Loop() {
		if _, err := client.Execute(b.Context(), put); err != nil {
			b.Fatal(err)
		}
	}
}
