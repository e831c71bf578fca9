package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

func TestWatchFromFutureIndexFails(t *testing.T) {
	c := openClient(t)
	var errs []error
	for _, err := range c.WatchBatches(t.Context(), client.Prefix(newPrefix()), client.FromIndex(1<<40)) {
		errs = append(errs, err)
	}
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], client.ErrFutureIndex)
}

func TestWatchThroughIndexZeroEnds(t *testing.T) {
	for batch, err := range openClient(t).WatchBatches(t.Context(), client.Prefix(""), client.ThroughIndex(0)) {
		require.Fail(t, "the watch yielded", "%v, %v", batch, err)
	}
}

func TestLargeTransactionArrivesInPartsOrWhole(t *testing.T) {
	const keyCount = 12
	c, prefix := openClient(t), newPrefix()
	var lastIndex uint64
	for index := range keyCount {
		lastIndex = must(c.Put(t.Context(), fmt.Sprintf("%s%02d", prefix, index), make([]byte, 1<<20)))
	}
	must(c.DeleteRange(t.Context(), client.Prefix(prefix)))
	endIndex := must(c.GetLogIndex(t.Context()))
	listBatches := func(options ...client.WatchOption) (batches [][]client.Event) {
		options = append(options, client.ThroughIndex(endIndex), client.WithPrevious())
		for batch, err := range c.WatchBatches(t.Context(), client.Prefix(prefix), options...) {
			require.NoError(t, err)
			if len(batch.Events) > 0 {
				batches = append(batches, batch.Events)
			}
		}
		return batches
	}

	whole := listBatches(client.FromIndex(lastIndex + 1))
	require.Equal(t, 1, len(whole))
	require.Equal(t, keyCount, len(whole[0]))
	parts := listBatches(client.FromIndex(lastIndex+1), client.WithPartialBatches())
	require.Greater(t, len(parts), 1)
	count := 0
	for _, part := range parts {
		for _, event := range part {
			require.Equal(t, whole[0][count].Key, event.Key)
			require.Equal(t, whole[0][count].Cursor, event.Cursor)
			require.Equal(t, 1<<20, len(event.Previous.Value))
			count++
		}
	}
	require.Equal(t, keyCount, count)
	rest := listBatches(client.FromCursor(parts[0][len(parts[0])-1].Cursor))
	require.Equal(t, keyCount-len(parts[0]), len(rest[0]))
}
