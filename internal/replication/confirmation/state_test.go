package confirmation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// createReplica returns an open replica with one write, which a leader has stamped with clusterTime.
func createReplica(t *testing.T, clusterTime time.Duration) *storetest.Replica {
	put := record.KeyValue{Key: []byte("key"), Value: []byte("value"), CreateIndex: 2, ModIndex: 2, Version: 1}
	batch := record.Batch{
		BaseLogIndex: 1,
		LastLogIndex: 2,
		ClusterTime:  clusterTime,
		Changes:      []record.Change{{Kind: record.KindPut, KeyValue: put}},
	}
	replica := storetest.NewReplica(t, store.Options{})
	require.NoError(t, replica.Commit([]wal.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1, Data: batch.Encode()}}))
	return replica
}

func TestStateOfAnotherLogWithTheSameIndexes(t *testing.T) {
	for stateTime, expectedErr := range map[time.Duration]error{time.Second: nil, time.Second + 1: ErrForeignState} {
		own := createReplica(t, time.Second)
		require.NoError(t, own.Close())
		// A snapshot install writes a checkpoint at its position.
		checkpointed := storetest.NewReplica(t, store.Options{})
		source := createReplica(t, stateTime)
		checkpointed.InstallFrom(t, source, source.Filter(), nil)
		require.NoError(t, checkpointed.Close())
		require.NoError(t, own.Options.FS.RemoveAll("data/state"))
		_, err := vfs.Clone(checkpointed.Options.FS, own.Options.FS, "data/state", "data/state")
		require.NoError(t, err)

		require.NoError(t, own.Open())
		require.ErrorIs(t, CheckState(own.Store, identity.Key{1}), expectedErr)
	}
}
