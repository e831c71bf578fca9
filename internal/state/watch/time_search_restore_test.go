package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// The log indexes 2 to 6 are restored events, whose leader's clock was ahead of that of the indexes 9 to 11.
func TestTimeSearchSeesTheTimesOfRestoredEvents(t *testing.T) {
	source, log := newTimedLog(t), newTimedLog(t)
	for _, firstMillis := range []int64{500, 100} {
		source.last = record.Span{}
		for offset := range int64(5) {
			source.commitAt(firstMillis+offset, 1)
		}
	}
	log.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
	require.NoError(t, log.CopyHistory(0, true, source.readEntries(0, 5)))
	require.NoError(t, log.CopyHistory(7, false, source.readEntries(7, 10)))
	for since, expectedIndex := range map[int64]uint64{502: 4, 600: 12} {
		request := &protocol.WatchRequest{SinceUnixMillis: since, IncludeEvents: true}
		startIndex, err := log.hub.FindStartIndex(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expectedIndex, startIndex, "since %d", since)
	}
}
