package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	importBatchBytes  = 8 << 20
	importBatchLeases = 50_000
	// importedKeyBytes is charged for each key besides its content.
	importedKeyBytes = 128
	// maxImportedValueBytes keeps each chunk of a snapshot or a backup within store.MaxChunkBytes.
	maxImportedValueBytes = 16 << 20
)

// LoadEtcdSnapshot fills the empty replica with the keys and leases of the file at path, whose revisions become log
// indexes. After an error the caller must discard the replica.
func (r *Replica) LoadEtcdSnapshot(ctx context.Context, path string) error {
	r.keepsLeases = true
	return useEtcdSnapshot(path, func(snapshot etcdSnapshot) error {
		// The counts of leases depend on the cluster version.
		raised := []record.Change{store.NewClusterVersionChange(version.Current, 0)}
		if err := r.commitChanges(raised, record.InitialLogIndex); err != nil {
			return err
		}
		leases, err := snapshot.listLeases()
		if err != nil {
			return err
		}
		for group := range slices.Chunk(leases, importBatchLeases) {
			if err := r.commitImport(group, nil, record.InitialLogIndex); err != nil {
				return err
			}
		}
		return r.importKeys(ctx, snapshot)
	})
}

func (r *Replica) importKeys(ctx context.Context, snapshot etcdSnapshot) error {
	var pending []record.KeyValue
	var pendingBytes int
	var lastIndex uint64
	err := snapshot.visitLiveKeys(func(keyValue record.KeyValue) error {
		if len(keyValue.Key) > protocol.MaxKeyBytes {
			return fmt.Errorf("the key that begins with %q has %d bytes, above the limit of %d",
				keyValue.Key[:64], len(keyValue.Key), protocol.MaxKeyBytes)
		}
		if len(keyValue.Value) > maxImportedValueBytes {
			return fmt.Errorf("the value of key %q has %d bytes, above the limit of %d",
				keyValue.Key, len(keyValue.Value), maxImportedValueBytes)
		}
		// The keys of one revision must be in one batch.
		if pendingBytes >= importBatchBytes && keyValue.ModIndex > lastIndex {
			if err := r.commitImport(nil, pending, lastIndex); err != nil {
				return err
			}
			pending, pendingBytes = nil, 0
		}
		pending = append(pending, keyValue)
		pendingBytes += len(keyValue.Key) + len(keyValue.Value) + importedKeyBytes
		lastIndex = keyValue.ModIndex
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return r.commitImport(nil, pending, snapshot.getRevision())
}

func (r *Replica) commitImport(leases []kv.ImportedLease, keyValues []record.KeyValue, lastLogIndex uint64) error {
	changes, err := kv.ListImportChanges(r.Store, leases, keyValues)
	if err != nil {
		return err
	}
	return r.commitChanges(changes, lastLogIndex)
}

func (r *Replica) commitChanges(changes []record.Change, lastLogIndex uint64) error {
	old := r.Store.Position()
	batch := record.Batch{BaseLogIndex: old.LogIndex, LastLogIndex: lastLogIndex, Changes: changes}
	return r.commitEntries(wal.Entry{Index: old.RaftIndex + 1, Term: 1, Data: batch.Encode()})
}
