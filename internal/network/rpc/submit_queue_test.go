package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestSubmitDoesNotWaitForTheMutexAndLosesNoCall(t *testing.T) {
	const callCount = 100
	// The submit queue may start the calls before Close, and they then look for a node.
	keyed, err := transport.New(transport.Config{
		PrivateKey: identity.GeneratePrivateKey(), ClusterID: identity.NewClusterID(), Role: membership.RoleClient,
	})
	require.NoError(t, err)
	defer keyed.Close()
	c, results := New(Config{Transport: keyed}), make(chan error, callCount)
	c.mutex.Lock()
	for range callCount {
		c.Submit(t.Context(), protocol.NewTxnRequest(), func(_ *protocol.Response, err error) { results <- err })
	}
	c.mutex.Unlock()
	c.Close()
	for range callCount {
		require.ErrorIs(t, <-results, ErrClosed)
	}
}

func TestLargeBacklogIsReportedWithoutTheMutex(t *testing.T) {
	c := New(Config{})
	defer c.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range backlogCallCount {
		pending := newInternalRead(t.Context(), purposeSelection, route{}, protocol.ReadOptions{})
		pending.state = callWaiting
		entry := &listEntry{}
		c.pending.add(entry, pending)
		defer c.pending.remove(entry)
	}
	require.Equal(t, backlogCallCount, c.sweepCallsLocked())

	results := make(chan bool, 1)
	go func() { results <- c.HasBacklog() }()
	select {
	case hasBacklog := <-results:
		require.True(t, hasBacklog)
	case <-time.After(10 * time.Second):
		t.Fatal("HasBacklog waited 10 s for Client.mutex")
	}
}
