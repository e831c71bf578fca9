package snapshot

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestEstimateShareFindsAShortBurstOfLargeEntries(t *testing.T) {
	const entryCount, burstCount = 2000, 100
	for _, segmentBytes := range []int64{256 << 10, 4 << 20, 64 << 20} {
		for _, burstStart := range []uint64{1, 130, 1900} {
			log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "log", SegmentBytes: segmentBytes})
			require.NoError(t, err)
			random := rand.NewChaCha8([32]byte{})
			for index := uint64(1); index <= entryCount; index++ {
				put := record.KeyValue{Key: []byte("small"), Value: make([]byte, 1000), Version: 1}
				if index >= burstStart && index < burstStart+burstCount {
					put.Key, put.Value = []byte("burst"), make([]byte, 57_000)
				}
				put.CreateIndex, put.ModIndex = index+1, index+1
				_, _ = random.Read(put.Value) // never fails
				batch := record.Batch{BaseLogIndex: index, LastLogIndex: index + 1}
				batch.Changes = []record.Change{{Kind: record.KindPut, KeyValue: put}}
				entry := wal.Entry{Index: index, Term: 1, Data: batch.Encode()}
				require.NoError(t, log.Append([]wal.Entry{entry}, wal.HardState{}))
			}
			for prefix, expected := range map[string]float64{"burst": 0.75, "small": 0.25, "other": 0} {
				share := EstimateShare(log, 0, entryCount, store.Filter{Prefixes: []string{prefix}})
				require.InDelta(t, expected, share, 0.1, "prefix %q, segments of %d bytes, burst at %d",
					prefix, segmentBytes, burstStart)
			}
			require.NoError(t, log.Close())
		}
	}
}
