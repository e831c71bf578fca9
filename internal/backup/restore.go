package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/kv"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/wal"
)

const (
	// MaxLogIndex leaves room below the largest etcd revision.
	MaxLogIndex = math.MaxInt64 / 2

	logReadBytes = 8 << 20
)

// Replica is the storage of one stopped voter or follower.
type Replica struct {
	Log   *wal.Log
	Store *store.Store
}

// OpenReplica opens or creates a log and a store.
func OpenReplica(fileSystem vfs.FS, logDirectory, stateDirectory string) (*Replica, error) {
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: logDirectory})
	if err != nil {
		return nil, err
	}
	state, err := store.Open(store.Options{FS: fileSystem, Directory: stateDirectory, Log: log})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return &Replica{log, state}, nil
}

// Close closes the store and the log.
func (r *Replica) Close() error { return errors.Join(r.Store.Close(), r.Log.Close()) }

// LoadFile fills the empty replica from a backup file, if all of the file is intact.
func (r *Replica) LoadFile(ctx context.Context, input io.Reader) (summary Summary, err error) {
	err = r.installSnapshot(func(addChunk func([]byte) error) (err error) {
		summary, err = readFile(input, func(chunk []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return addChunk(chunk)
		})
		return err
	})
	return summary, err
}

// CopyFrom fills the empty replica with the state of source and with the rest
// of source's log. Those entries may have been acknowledged to a client before
// source learned that they were committed.
func (r *Replica) CopyFrom(ctx context.Context, source *Replica) error {
	if source.Store.Position().RaftIndex == 0 {
		return errors.New("the source holds no data")
	}
	err := r.installSnapshot(func(addChunk func([]byte) error) error { return exportChunks(ctx, source.Store, addChunk) })
	for lastIndex, _ := source.Log.Last(); err == nil && r.Store.Position().RaftIndex < lastIndex; {
		var entries []wal.Entry
		if entries, err = source.Log.Read(r.Store.Position().RaftIndex+1, lastIndex, logReadBytes); err == nil {
			err = r.commitEntries(entries...)
		}
	}
	return err
}

func (r *Replica) installSnapshot(produce func(addChunk func([]byte) error) error) error {
	if lastIndex, _ := r.Log.Last(); lastIndex > 0 {
		return fmt.Errorf("the destination already holds data through raft index %d", lastIndex)
	}
	staged, err := r.Store.OpenImport(snapshot.Everything)
	if err != nil {
		return err
	}
	defer staged.Close()
	if err := produce(staged.Add); err != nil {
		return err
	}
	position, err := staged.Install()
	if err != nil {
		return err
	}
	return r.appendEntries(nil, position.RaftIndex, position.Term)
}

func (r *Replica) appendEntries(entries []wal.Entry, lastIndex, lastTerm uint64) error {
	if err := r.Log.Append(entries, wal.HardState{Term: lastTerm, Commit: lastIndex}); err != nil {
		return err
	}
	return r.Log.Sync()
}

func (r *Replica) commitEntries(entries ...wal.Entry) error {
	last := entries[len(entries)-1]
	if err := r.appendEntries(entries, last.Index, last.Term); err != nil {
		return err
	}
	return r.Store.Apply(entries)
}

// CheckLogIndex reports whether Rebase would accept logIndex.
func (r *Replica) CheckLogIndex(logIndex uint64) error {
	if oldIndex := r.Store.Position().LogIndex; logIndex <= oldIndex || logIndex > MaxLogIndex {
		return fmt.Errorf("the new log index %d must be above the old one, %d, and at most %d", logIndex, oldIndex, uint64(MaxLogIndex))
	}
	return nil
}

// Rebase starts a new history at logIndex with new members, and releases every
// lock: the old history may have given it to someone else since. A replica that
// then copies from r has nothing below logIndex, so a read or a watch at an old
// index fails there.
func (r *Replica) Rebase(members *membership.List, logIndex uint64) error {
	if err := r.CheckLogIndex(logIndex); err != nil {
		return err
	}
	releases, err := kv.ListLockReleases(r.Store, logIndex)
	if err != nil {
		return err
	}
	old := r.Store.Position()
	batch := record.Batch{BaseLogIndex: old.LogIndex, LastLogIndex: logIndex, ClusterTime: old.ClusterTime, Members: members, Changes: releases}
	return r.commitEntries(wal.Entry{Index: old.RaftIndex + 1, Term: old.Term + 1, Data: batch.Encode()})
}
