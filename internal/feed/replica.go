package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/wal"
)

// ErrDiverged means that the cluster no longer continues this node's history:
// it was restored, or a forced recovery lost entries that this node applied.
var ErrDiverged = errors.New("the node's history differs from the cluster's; remove its data directory to copy the cluster's")

// fatalError is a failure that no other upstream can cure.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func markFatal(err error) error {
	if err == nil {
		return nil
	}
	return fatalError{err}
}

// replica writes what a child receives, in the order sync, marker, apply. So the
// marker is never behind anything that a reader has seen.
type replica struct {
	log       *wal.Log
	store     *store.Store
	onEntries func([]wal.Entry) // may be nil
	// syncsOnlyChanges applies an entry that only moves the position without a sync.
	// The page cache lasts as long as the marker, and without the marker a quorum must verify the replica.
	syncsOnlyChanges bool

	// A replica without a marker file is never verified by this type.
	markerFile *wal.MarkerFile
	marker     wal.Marker // the cluster ID and the key
	isVerified atomic.Bool

	mutex syncutil.Mutex // orders verification with changes of the store
	// verifiedIndex is a raft index that no earlier process of this node has
	// shown more than. The replica is verified once it has applied that index.
	verifiedIndex uint64
}

// lowerVerifiedIndex records another bound on what earlier processes have shown.
func (r *replica) lowerVerifiedIndex(raftIndex uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verifiedIndex = min(r.verifiedIndex, max(raftIndex, 1))
	return r.tryVerifyLocked()
}

func (r *replica) tryVerifyLocked() error {
	position := r.store.Position()
	if r.markerFile == nil || r.isVerified.Load() || position.RaftIndex < r.verifiedIndex {
		return nil
	}
	if err := r.writeMarker(position.RaftIndex, position.Term); err != nil {
		return err
	}
	r.isVerified.Store(true)
	return nil
}

func (r *replica) writeMarker(raftIndex, term uint64) error {
	marker := r.marker
	marker.LastIndex, marker.LastTerm = raftIndex, term
	return markFatal(r.markerFile.Write(marker))
}

// checkEntries rejects entries that do not continue the store, before they reach the log.
func (r *replica) checkEntries(entries []wal.Entry) error {
	position, isSparse := r.store.Position(), !r.store.Filter().IncludeSystem
	for _, entry := range entries {
		if position.RaftIndex == 0 || entry.Index <= position.RaftIndex || (entry.Index > position.RaftIndex+1 && !isSparse) || entry.Term < position.Term {
			return fmt.Errorf("raft index %d of term %d cannot follow raft index %d of term %d", entry.Index, entry.Term, position.RaftIndex, position.Term)
		}
		position.RaftIndex, position.Term = entry.Index, entry.Term
		if len(entry.Data) == 0 {
			continue
		}
		header, err := record.DecodeHeader(entry.Data)
		if err != nil {
			return fmt.Errorf("raft index %d: %w", entry.Index, err)
		}
		if header.BaseLogIndex != position.LogIndex {
			return fmt.Errorf("raft index %d starts at log index %d, expected %d", entry.Index, header.BaseLogIndex, position.LogIndex)
		}
		position.LogIndex = header.LastLogIndex
	}
	return nil
}

// commitEntries makes committed entries durable and then visible. An entry that
// the log already has is kept with the suffix after it, which a voter may have
// acknowledged; a conflict replaces the suffix.
func (r *replica) commitEntries(entries []wal.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	missing := entries
	for len(missing) > 0 && r.hasEntry(missing[0].Index, missing[0].Term) {
		missing = missing[1:]
	}
	last, state := entries[len(entries)-1], r.log.HardState()
	state.Commit = max(state.Commit, last.Index)
	if err := r.log.Append(missing, state); err != nil {
		return markFatal(err)
	}
	if !r.syncsOnlyChanges || slices.ContainsFunc(entries, hasChanges) {
		if err := r.log.Sync(); err != nil {
			return markFatal(err)
		}
	}
	if err := r.applyEntries(entries); err != nil {
		return err
	}
	if r.onEntries != nil {
		r.onEntries(entries)
	}
	return nil
}

func hasChanges(entry wal.Entry) bool {
	if len(entry.Data) == 0 {
		return false
	}
	batch, _, err := record.DecodeMetadata(entry.Data)
	return err != nil || len(batch.Changes) > 0 || batch.Members != nil
}

func (r *replica) applyEntries(entries []wal.Entry) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := entries[len(entries)-1]; r.isVerified.Load() {
		if err := r.writeMarker(last.Index, last.Term); err != nil {
			return err
		}
	}
	if err := r.store.Apply(entries); err != nil {
		return markFatal(err)
	}
	return r.tryVerifyLocked()
}

func (r *replica) hasEntry(raftIndex, term uint64) bool {
	if lastIndex, _ := r.log.Last(); raftIndex > lastIndex {
		return false
	}
	storedTerm, err := r.log.Term(raftIndex)
	return err == nil && storedTerm == term
}

// commitOwnLog applies the local log through an entry that is known to be
// committed, if the log has that entry. Nothing needs to be received for it.
func (r *replica) commitOwnLog(ctx context.Context, raftIndex, term uint64) error {
	for r.store.Position().RaftIndex < raftIndex && r.hasEntry(raftIndex, term) && ctx.Err() == nil {
		entries, err := r.log.Read(r.store.Position().RaftIndex+1, raftIndex, maxCommitBytes)
		if err != nil {
			return markFatal(err)
		}
		if err := r.commitEntries(entries); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *replica) installSnapshot(staged *store.Import) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The new position is visible as soon as it is known, so the marker must cover any.
	if r.isVerified.Load() {
		if err := r.writeMarker(math.MaxUint64, 0); err != nil {
			return err
		}
	}
	_, installErr := staged.Install()
	var err error
	if position := r.store.Position(); r.isVerified.Load() {
		err = r.writeMarker(position.RaftIndex, position.Term)
	} else {
		err = r.tryVerifyLocked()
	}
	return errors.Join(installErr, err, markFatal(r.store.Err()), markFatal(r.log.Err()))
}
