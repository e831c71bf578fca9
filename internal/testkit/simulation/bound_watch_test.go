package simulation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// watchOnlyOn returns the error of a watch of gapKey from startIndex that must stay on server.
func watchOnlyOn(c *cluster, server *machine, startIndex uint64, inject func(reader *host)) *client.Error {
	config := c.clientConfig
	config.Node, config.NodeOnly = server.name, true
	reader := c.openClient("reader", "B", config)
	_, err := reader.GetLogIndex(c.t.Context())
	require.NoError(c.t, err)
	inject(reader.host)
	for _, err = range reader.Watch(c.t.Context(), client.Key(gapKey), client.FromIndex(startIndex)) {
		break
	}
	typed, isTyped := errors.AsType[*client.Error](err)
	require.True(c.t, isTyped, "%v", err)
	require.Greater(c.t, typed.OldestIndex, startIndex)
	return typed
}

func TestBoundWatchIsUnavailableIfOnlyItsNodeLacksTheStart(t *testing.T) {
	runWithShortLeafLog(t, true, func(c *cluster, leaf *machine, putIndexes []uint64) {
		err := watchOnlyOn(c, leaf, putIndexes[0], func(*host) {})
		require.ErrorIs(c.t, err, client.ErrUnavailable)
		require.ErrorContains(c.t, err, "a voter has the part before it")
	})
}

func TestBoundWatchIsUnavailableIfNoVoterAnswers(t *testing.T) {
	runWithShortLeafLog(t, false, func(c *cluster, leaf *machine, putIndexes []uint64) {
		err := watchOnlyOn(c, leaf, putIndexes[0], func(reader *host) { c.network.isolate(leaf.host, reader) })
		require.ErrorIs(c.t, err, client.ErrUnavailable)
	})
}

func TestBoundWatchIsCompactedIfNoVoterHasTheStart(t *testing.T) {
	runWithShortLeafLog(t, false, func(c *cluster, leaf *machine, putIndexes []uint64) {
		require.ErrorIs(c.t, watchOnlyOn(c, leaf, putIndexes[0], func(*host) {}), client.ErrCompacted)
	})
}

func TestBoundWatchPassesAGapWithNoEventForIt(t *testing.T) {
	runWithShortLeafLog(t, true, func(c *cluster, leaf *machine, putIndexes []uint64) {
		config := c.clientConfig
		config.Node, config.NodeOnly = leaf.name, true
		reader, keys := c.openClient("reader", "B", config), client.Prefix(leafPrefix+"idle/")
		writtenIndex := c.requirePut(leafPrefix + "idle/key")
		for endIndex, expected := range map[uint64][]uint64{putIndexes[1]: nil, writtenIndex: {writtenIndex}} {
			var eventIndexes []uint64
			options := []client.WatchOption{client.FromIndex(putIndexes[0]), client.ThroughIndex(endIndex)}
			for event, err := range reader.Watch(c.t.Context(), keys, options...) {
				require.NoError(c.t, err)
				eventIndexes = append(eventIndexes, event.ModIndex)
			}
			require.Equal(c.t, expected, eventIndexes)
		}
	})
}
