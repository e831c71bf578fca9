package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestRequestIDConflictIsItsOwnOutcome(t *testing.T) {
	c, ctx, key := openClient(t), t.Context(), newPrefix()
	claim := client.Txn{If: []client.Compare{client.Missing(key)}, Then: []client.Op{client.OpPut(key, nil)}}
	require.False(t, must(c.Txn(ctx, claim, client.RequestID(key))).IsReplay)
	require.True(t, must(c.Txn(ctx, claim, client.RequestID(key))).IsReplay)

	for _, expected := range []bool{false, true} {
		isReplay := !expected
		_, err := c.CompareAndSwap(ctx, key, 0, nil, client.RequestID(key+"lost"), client.ReportReplay(&isReplay))
		require.ErrorIs(t, err, client.ErrCompareFailed)
		require.Equal(t, expected, isReplay)
		require.Equal(t, expected, must(c.GrantLease(ctx, time.Minute, client.RequestID(key+"lease"))).IsReplay)
	}

	_, err := c.Put(ctx, key, []byte("other"), client.RequestID(key))
	require.ErrorIs(t, err, client.ErrRequestIDConflict)
	require.NotErrorIs(t, err, client.ErrNotApplied)
	require.ErrorIs(t, err, client.ErrUnknownOutcome, "a caller may take every other error for not applied")
	require.NotContains(t, err.Error(), client.ErrUnknownOutcome.Error())
}

func TestOrderOfAnotherClientIsRefused(t *testing.T) {
	_, err := openClient(t).Put(t.Context(), newPrefix(), nil, client.InOrder(openClient(t).NewOrder()))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorIs(t, err, client.ErrNotApplied)
}

func TestOrderClosesAfterItsClient(t *testing.T) {
	c := openClient(t)
	order := c.NewOrder()
	must(c.Put(t.Context(), newPrefix(), nil, client.InOrder(order)))
	require.NoError(t, c.Close())
	require.ErrorIs(t, order.Close(t.Context()), client.ErrClosed)
}

func TestEachKindOfRequestIDAppliesOnce(t *testing.T) {
	c, ctx, key := openClient(t), t.Context(), newPrefix()
	for _, id := range []client.RequestID{
		client.NewTimedID(), client.SequenceID(key, 9), client.SequenceID(key, 1),
		client.RequestID(key).WithWindow(time.Minute),
	} {
		first := must(c.Append(ctx, key, nil, id))
		require.Equal(t, first, must(openClient(t).Append(ctx, key, nil, id)), id)
	}
	_, err := c.Put(ctx, key, nil, client.SequenceID(key, 0))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}

func TestRequestIDTooOldToCheckIsAnUnknownOutcome(t *testing.T) {
	limitIDs := func(_ *membership.Member, config *node.Config) { config.MaxNamedRequests = 2 }
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, ConfigureNode: limitIDs})
	c := openClient(t, func(config *client.Config) {
		loaded := must(client.LoadConfig(cluster.GetClientConfigPath("A")))
		loaded.RetryTimeout = config.RetryTimeout
		*config = loaded
	})
	ctx, key := t.Context(), newPrefix()
	const old = client.RequestID("01000000-0000-7000-8000-000000000000")
	must(c.Put(ctx, key, nil, old))
	for number := range 8 { // later IDs, which evict it
		must(c.Put(ctx, key, nil, client.RequestID(fmt.Sprintf("01100000-000%d-7000-8000-000000000000", number))))
	}
	order := c.NewOrder()
	for _, options := range [][]client.PutOption{{old}, {old, client.InOrder(order)}} {
		_, err := c.Put(ctx, key, nil, options...)
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		require.ErrorIs(t, err, client.ErrRequestIDExpired)
	}
	must(c.Put(ctx, key, nil, client.InOrder(order)))
}
