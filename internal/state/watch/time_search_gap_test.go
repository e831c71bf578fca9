package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// The replica holds the log indexes 2 to 3 if hasOlderRange is set, and 14 to 16. Each 5 indexes have one clock run.
func TestTimeSearchPassesTheEndOfARequestOnlyWithProof(t *testing.T) {
	for _, hasOlderRange := range []bool{false, true} {
		source, log := newTimedLog(t), newTimedLog(t)
		for index := range int64(15) {
			if index%5 == 0 {
				source.last = record.Span{}
			}
			source.commitAt(100+index, 1)
		}
		if hasOlderRange {
			require.NoError(t, log.Commit(source.readEntries(0, 2)))
		}
		log.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		require.NoError(t, log.CopyHistory(12, false, source.readEntries(12, 15)))
		for since := int64(99); since <= 116; since++ {
			for endIndex := uint64(2); endIndex <= 16; endIndex++ {
				request := &protocol.WatchRequest{SinceUnixMillis: since, EndIndex: endIndex}
				startIndex, err := log.hub.FindStartIndex(t.Context(), request)
				require.NoError(t, err)
				isHeld := endIndex >= 14 || hasOlderRange && endIndex <= 3
				if isSelected := source.unixMillis[endIndex] >= since; isSelected || isHeld {
					require.Equal(t, isSelected, startIndex <= endIndex, "since %d through index %d", since, endIndex)
				}
			}
		}
	}
}
