package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestMirrorContinuesAfterACompaction(t *testing.T) {
	chosen := settings{VoterCount: 1, RetentionBytes: 1 << 20, HistoryChanges: 16}
	runScript(t, chosen, nil, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		c.requirePut("route/1")
		reader := c.openClient("reader", "A", c.clientConfig)
		mirror, err := reader.NewMirror(ctx, client.Prefix("route/"))
		require.NoError(t, err)
		requireCurrent := func(logIndex uint64) {
			t.Helper()
			require.NoError(t, mirror.WaitForIndex(ctx, logIndex))
			expected, err := c.admin.List(ctx, client.Prefix("route/"))
			require.NoError(t, err)
			actual, err := mirror.List()
			require.NoError(t, err)
			require.Equal(t, expected.KeyValues, actual.KeyValues)
		}
		requireCurrent(c.requirePut("route/2"))

		heal := c.network.block(getHosts(c.listVoters()...), []*host{reader.host})
		deletion, err := c.admin.Delete(ctx, "route/1")
		require.NoError(t, err)
		c.overrunRetention()
		for _, err := range c.admin.WatchBatches(ctx, client.Prefix("route/"), client.FromIndex(deletion.LogIndex)) {
			require.ErrorIs(t, err, client.ErrCompacted)
		}
		_, err = mirror.Get("route/1")
		require.NoError(t, err, "the mirror keeps its state while it is cut off")
		heal()
		requireCurrent(deletion.LogIndex)
		requireCurrent(c.requirePut("route/3"))

		_, err = mirror.Get("route/1")
		require.ErrorIs(t, err, client.ErrKeyNotFound)
		_, err = mirror.Get("other")
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		mirror.Close()
		_, err = mirror.Get("route/2")
		require.ErrorIs(t, err, client.ErrClosed)
	})
}
