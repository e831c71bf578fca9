package store_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestEarlierStateWhoseValuesTheLogHasDroppedIsCorrupt(t *testing.T) {
	disk := vfs.NewMem()
	r := storetest.NewReplica(t, store.Options{FS: disk, RetentionBytes: 2 << 20})
	r.LogOptions.SegmentBytes = 128 << 10
	r.Reopen(t, disk)
	// putUntilBaseRises returns once retention has deleted another segment.
	putUntilBaseRises := func() {
		firstBase, _ := r.Log.Base()
		for base := firstBase; base == firstBase; base, _ = r.Log.Base() {
			position := r.Position()
			index := position.LogIndex + 1
			put := record.KeyValue{
				Key: fmt.Append(nil, index), Value: make([]byte, 16<<10), CreateIndex: index, ModIndex: index, Version: 1,
			}
			_, _ = rand.Read(put.Value) // never fails
			batch := record.Batch{
				BaseLogIndex: position.LogIndex, LastLogIndex: index,
				Changes: []record.Change{{Kind: record.KindPut, KeyValue: put}},
			}
			require.NoError(t, r.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
			require.NoError(t, r.Maintain(t.Context()))
		}
	}
	putUntilBaseRises()
	require.NoError(t, r.Close())
	earlier, statePath := vfs.NewMem(), r.Options.Directory
	_, err := vfs.Clone(disk, earlier, statePath, statePath)
	require.NoError(t, err)
	require.NoError(t, r.Open())
	for range 3 {
		putUntilBaseRises()
	}
	require.NoError(t, r.Close())

	require.NoError(t, disk.RemoveAll(statePath))
	_, err = vfs.Clone(earlier, disk, statePath, statePath)
	require.NoError(t, err)
	require.ErrorIs(t, r.Open(), store.ErrCorrupt)
}
