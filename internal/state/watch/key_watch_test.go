package watch

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A gap may be the jump of a succession, which can have discarded a later version of the key.
func TestWatchOfAnUnchangedKeyPassesNoGapAfterARecovery(t *testing.T) {
	for _, startIndex := range []uint64{3, 8} { // before the gap, and within it
		for _, isFilled := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				source := newReplica(t)
				source.commit(newPut("route", "old"))
				for range 19 {
					source.commit(newPut("other", ""))
				}
				require.NoError(t, source.Commit([]wal.Entry{{Index: 21, Term: record.MinForcedTermSkip + 1}}))
				r := newReplicaWithPendingGap(t, source, store.Options{})
				keys := protocol.KeyRange{Key: []byte("route")}
				w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: keys, StartIndex: startIndex, EndIndex: 21})
				synctest.Wait()
				if isFilled {
					require.NoError(t, r.CopyHistory(5, false, source.readEntries(5, 10)))
				} else {
					r.MarkUnavailable(5, 10)
				}
				require.Empty(t, w.collect(22))
				if isFilled {
					require.NoError(t, w.err)
				} else {
					require.Equal(t, protocol.NewCompactedError(max(startIndex, 7), 12), w.err)
				}
			})
		}
	}
}
