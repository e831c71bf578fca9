package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestPutWithTTLGrantsOneLeaseInItsWrite(t *testing.T) {
	c, opened := startWithShortHistory(t)
	put := []string{"put", "job/long", "value", "--ttl", "1h", "--request-id", "position-1"}
	first, _ := c.run(0, put...)
	repeated, stderr := c.run(0, put...)
	require.Equal(t, first, repeated)
	require.Contains(t, stderr, "nothing changed")
	c.run(exitNoMatch, "put", "job/long", "other", "--ttl", "1h", "--if-missing")
	stored, err := opened.Get(t.Context(), "job/long")
	require.NoError(t, err)
	lease, err := opened.GetLease(t.Context(), stored.Lease)
	require.NoError(t, err)
	require.Equal(t, time.Hour, lease.TTL)
	leases, err := opened.ListLeases(t.Context())
	require.NoError(t, err)
	require.Len(t, leases, 1, "neither the repetition nor the failed compare leaves a lease")

	c.run(0, "put", "job/replaced", "first", "--ttl", "2s")
	c.run(0, "put", "job/replaced", "second")
	logIndex, err := opened.Put(t.Context(), "job/short", nil, client.WithTTL(2*time.Second))
	require.NoError(t, err)
	for event, err := range opened.Watch(t.Context(), client.Key("job/short"), client.FromIndex(logIndex+1)) {
		require.NoError(t, err)
		require.Equal(t, client.EventDelete, event.Type)
		break
	}
	require.Equal(t, "second 0", listValues(t, opened)["job/replaced"])

	c.requireFailure(exitUsage, "ttl", "put", "job/1", "value", "--ttl", "1m", "--queue")
	c.requireFailure(exitNotApplied, "TTL is 0s", "put", "job/1", "value", "--ttl", "0s")
	_, err = opened.Put(t.Context(), "job/1", nil, client.WithTTL(time.Hour), client.WithLease(stored.Lease))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
