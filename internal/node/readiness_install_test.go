package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestNodeIsNotReadyDuringInstall(t *testing.T) {
	source, replica := storetest.NewReplica(t, store.Options{}), storetest.NewReplica(t, store.Options{})
	batch := record.Batch{BaseLogIndex: record.InitialLogIndex, LastLogIndex: record.InitialLogIndex + 1}
	require.NoError(t, source.Commit([]wal.Entry{{Index: 1, Term: 1, Data: batch.Encode()}}))
	staged, err := replica.OpenImport(storetest.FullFilter)
	require.NoError(t, err)
	storetest.Transfer(t, source, staged, storetest.FullFilter, -1, nil)

	running := &instance{process: &process{disk: &disk.Monitor{FS: vfs.NewMem()}}, store: replica.Store}
	var readyErr error
	staged.BeforePublish = func(store.Position) error {
		readyErr = running.checkReady()
		return nil
	}
	_, err = staged.Install()
	require.NoError(t, err)
	require.ErrorContains(t, readyErr, "installing a snapshot")
}
