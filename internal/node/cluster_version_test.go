package node

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// stubReplica returns err from CheckReadable.
type stubReplica struct {
	replica
	err error
}

func (r stubReplica) CheckReadable() error { return r.err }

func TestRecoveredVoterCanBeRolledBackOnlyAtVersion1(t *testing.T) {
	config := Config{DataDirectory: "/data", Role: membership.RoleVoter, ClusterID: identity.NewClusterID()}
	directory, err := OpenDataDirectory(vfs.NewMem(), &config, identity.GeneratePrivateKey().Public())
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, disk.CreateDirectory(directory.fs, directory.join(replicaName)))
	state := storetest.NewReplica(t, store.Options{})
	running := &instance{process: &process{config: config, directory: directory}, store: state.Store}
	requireFormatVersion := func(expected version.Protocol, readErr error) {
		t.Helper()
		running.replica = stubReplica{err: readErr}
		require.NoError(t, running.allowRollback())
		content, err := disk.ReadFile(directory.fs, directory.join(ownerFileName))
		require.NoError(t, err)
		expectedOwner := directory.owner
		expectedOwner.FormatVersion = expected
		require.Equal(t, string(expectedOwner.encode()), string(content))
	}

	trustRecord := directory.getTrustRecord()
	trustRecord.BeforeCreate = func() error {
		require.NoError(t, directory.RaiseFormatVersion())
		requireFormatVersion(version.Current, nil) // the record does not exist yet
		return nil
	}
	require.NoError(t, trustRecord.WriteTrustRecord(core.TrustLost))
	requireFormatVersion(version.Current, nil)
	require.NoError(t, directory.getTrustRecord().WriteTrustRecord(core.TrustUnverified))
	requireFormatVersion(version.Current, errors.New("the store is behind"))
	requireFormatVersion(version.V1, nil)

	batch := record.Batch{
		BaseLogIndex: record.InitialLogIndex, LastLogIndex: record.InitialLogIndex,
		Changes: []record.Change{store.NewClusterVersionChange(version.Current, 0)},
	}
	require.NoError(t, state.Commit([]wal.Entry{{Index: 1, Term: 1, Data: batch.Encode()}}))
	require.NoError(t, directory.RaiseFormatVersion())
	requireFormatVersion(version.Current, nil)
}
