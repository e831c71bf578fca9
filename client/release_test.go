package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestReleaseRevokesTheLeaseThatTheClientGranted(t *testing.T) {
	c, ctx, prefix := openClient(t), t.Context(), newPrefix()
	lock := must(c.Lock(ctx, prefix+"lock", time.Hour))
	require.NoError(t, lock.Unlock(ctx))
	must(c.Put(ctx, prefix+"jobs/1", nil))
	claim := must(c.Claim(ctx, prefix+"jobs/", prefix+"running/", time.Hour))
	require.NoError(t, claim.Complete(ctx))
	for _, lease := range []*client.Lease{lock.GetLease(), claim.GetLease()} {
		require.Eventually(t, func() bool {
			_, err := c.GetLease(ctx, lease.ID())
			return errors.Is(err, client.ErrLeaseNotFound)
		}, 30*time.Second, 5*time.Millisecond)
	}
	count, _, err := c.Count(ctx, client.Prefix(prefix))
	require.NoError(t, err)
	require.Zero(t, count, "the completed job does not return")
}

func TestEndedCallIsNotUnavailable(t *testing.T) {
	c := openClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := c.Put(ctx, newPrefix(), nil)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, client.ErrUnavailable)
	require.NoError(t, c.Close())
	_, err = c.Get(t.Context(), newPrefix())
	require.ErrorIs(t, err, client.ErrClosed)
	require.NotErrorIs(t, err, client.ErrUnavailable)
}
