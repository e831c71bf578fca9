package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// ErrDiverged means that the cluster no longer continues this node's history:
// it was restored, or a forced recovery lost entries that this node applied.
var ErrDiverged = errors.New(
	"the node's history differs from the cluster's; move its data directory aside to copy the cluster's")

// fatalError is a failure that no other upstream can cure.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func markFatal(err error) error {
	if err == nil {
		return nil
	}
	return fatalError{err}
}

func isFatal(err error) bool {
	_, isFatal := errors.AsType[fatalError](err)
	return isFatal
}

var errImporting = errors.New("a snapshot is being received")

// replica writes what a child receives, in the order sync, marker, apply. So the
// marker is never behind anything that a reader has seen.
type replica struct {
	log   *wal.Log
	store *store.Store
	hooks CatchUpHooks
	// syncsOnlyChanges applies an entry that only moves the position without a sync.
	// The page cache lasts as long as the marker, and without the marker a quorum must verify the replica.
	syncsOnlyChanges bool
	// hasSetUnsyncedFlag is guarded by commitMutex.
	hasSetUnsyncedFlag bool
	// changeCommitCount counts the commits that did more than move the position.
	changeCommitCount atomic.Uint64
	// onChange, if not nil, is called for each of those commits.
	onChange func()
	// applyTime is when the store last got entries, or nil.
	applyTime atomic.Pointer[time.Time]

	// A replica without a marker file is never verified by this type.
	markerFile     *wal.MarkerFile
	marker         wal.Marker // the cluster ID and the key
	isVerified     atomic.Bool
	unverifiedFlag UnverifiedFlag
	unsyncedFlag   UnverifiedFlag

	// isPipelined lets a large commit be applied while the next one is written.
	isPipelined bool

	// commitMutex orders the streams that carry entries, and guards isImporting and applying. It precedes mutex.
	commitMutex syncutil.Mutex
	applying    *backgroundApply // nil if the store has every written entry
	// isImporting means that a snapshot's cursor names the position, which must not move.
	isImporting bool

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
	if err := r.unverifiedFlag.store(false); err != nil {
		return markFatal(err)
	}
	if !r.syncsOnlyChanges { // the opening of the log has synced what an earlier process left in the page cache
		if err := r.unsyncedFlag.store(false); err != nil {
			return markFatal(err)
		}
	}
	r.isVerified.Store(true)
	return nil
}

// maySkipSyncLocked reports whether an entry that only moves the position needs no sync. A later process with
// TrustDiskOffline must know of such entries, so they are synced if the flag cannot be written.
func (r *replica) maySkipSyncLocked() bool {
	if r.syncsOnlyChanges && !r.hasSetUnsyncedFlag {
		r.hasSetUnsyncedFlag = r.unsyncedFlag.Set() == nil
	}
	return r.hasSetUnsyncedFlag
}

// syncPosition follows the last commit. A flag that it fails to clear only makes the next start wait for an upstream.
func (r *replica) syncPosition() {
	if r.syncsOnlyChanges && r.isVerified.Load() && r.log.Sync() == nil {
		_ = r.unsyncedFlag.store(false)
	}
}

func (r *replica) writeMarker(raftIndex, term uint64) error {
	marker := r.marker
	marker.LastIndex, marker.LastTerm = raftIndex, term
	return markFatal(r.markerFile.Write(marker))
}

// commitReceived commits what is new in the entries of one stream.
func (r *replica) commitReceived(entries []wal.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	return r.commitReceivedLocked(entries)
}

// commitPulled is commitReceived for a neighbor's stream, which was opened when the store had filter.
// The upstream may have installed a snapshot with other prefixes since.
func (r *replica) commitPulled(entries []wal.Entry, filter store.Filter) error {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	if !r.store.Filter().Equal(filter) {
		return errors.New("the node's prefixes have changed since the stream was opened")
	}
	return r.commitReceivedLocked(entries)
}

func (r *replica) commitReceivedLocked(entries []wal.Entry) (err error) {
	switch {
	case r.isImporting:
		return errImporting
	case r.store.Filter().IncludeSystem:
		entries, err = r.dropDuplicates(entries)
	default:
		entries, err = trimCoalesced(entries, r.store.Position())
	}
	if err != nil {
		return err
	}
	position, err := r.checkEntries(entries)
	if err != nil || len(entries) == 0 {
		return err
	}
	if err := errors.Join(r.writeEntries(entries), r.waitForApplyLocked()); err != nil {
		return err
	}
	if r.isPipelined && countDataBytes(entries) >= minPipelinedBytes {
		r.startApplyLocked(entries, position)
		return nil
	}
	return r.applyEntries(entries)
}

// checkEntries rejects entries that do not continue the written ones, before they reach the log.
// It returns the position after them, without its cluster time.
func (r *replica) checkEntries(entries []wal.Entry) (store.Position, error) {
	position, isSparse := r.getWrittenPositionLocked(), !r.store.Filter().IncludeSystem
	for _, entry := range entries {
		isBehind := entry.Index <= position.RaftIndex || entry.Term < position.Term
		leavesGap := entry.Index > position.RaftIndex+1 && !isSparse
		if position.RaftIndex == 0 || isBehind || leavesGap {
			return store.Position{}, fmt.Errorf("raft index %d of term %d cannot follow raft index %d of term %d",
				entry.Index, entry.Term, position.RaftIndex, position.Term)
		}
		position.RaftIndex, position.Term = entry.Index, entry.Term
		if len(entry.Data) == 0 {
			continue
		}
		header, err := record.DecodeHeader(entry.Data)
		if err != nil {
			return store.Position{}, fmt.Errorf("raft index %d: %w", entry.Index, err)
		}
		if header.BaseLogIndex != position.LogIndex {
			return store.Position{}, fmt.Errorf("raft index %d starts at log index %d, expected %d",
				entry.Index, header.BaseLogIndex, position.LogIndex)
		}
		position.LogIndex = header.LastLogIndex
	}
	return position, nil
}

// writeEntries makes committed entries durable. An entry that
// the log already has is kept with the suffix after it, which a voter may have
// acknowledged; a conflict replaces the suffix.
func (r *replica) writeEntries(entries []wal.Entry) error {
	missing := entries
	for len(missing) > 0 && r.hasEntry(missing[0].Index, missing[0].Term) {
		missing = missing[1:]
	}
	if len(missing) > 0 {
		if err := r.hooks.notifyReplace(missing[0].Index, missing[0].Term); err != nil {
			return err
		}
	}
	last, state := entries[len(entries)-1], r.log.HardState()
	state.Commit = max(state.Commit, last.Index)
	if err := r.log.Append(missing, state); err != nil {
		return markFatal(err)
	}
	isChange := r.store.Filter().IncludeSystem || slices.ContainsFunc(entries, hasChanges)
	if isChange {
		r.changeCommitCount.Add(1)
	}
	if isChange && r.onChange != nil {
		r.onChange()
	}
	if isChange || !r.maySkipSyncLocked() {
		return markFatal(r.log.Sync())
	}
	return nil
}

// hasChanges ignores the attribution, which an entry without changes has too.
func hasChanges(entry wal.Entry) bool {
	if len(entry.Data) == 0 {
		return false
	}
	batch, _, err := record.DecodeMetadata(entry.Data)
	isVisible := func(change record.Change) bool { return !change.Kind.IsSystem() || change.IsCompaction() }
	return err != nil || slices.ContainsFunc(batch.Changes, isVisible) || batch.GetMembersVersion() > 0
}

func (r *replica) applyEntries(entries []wal.Entry) error {
	if err := r.publishEntries(entries); err != nil {
		return err
	}
	return r.hooks.notifyApply(entries)
}

func (r *replica) publishEntries(entries []wal.Entry) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := entries[len(entries)-1]; r.isVerified.Load() {
		if err := r.writeMarker(last.Index, last.Term); err != nil {
			return err
		}
	}
	now := time.Now()
	r.applyTime.Store(&now)
	if err := r.store.Apply(entries); err != nil {
		return markFatal(err)
	}
	return r.tryVerifyLocked()
}

func (r *replica) hasAppliedWithin(period time.Duration) bool {
	applyTime := r.applyTime.Load()
	return applyTime != nil && time.Since(*applyTime) < period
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
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	if err := r.waitForApplyLocked(); err != nil {
		return err
	}
	for r.store.Position().RaftIndex < raftIndex && r.hasEntry(raftIndex, term) && ctx.Err() == nil {
		entries, err := r.log.Read(r.store.Position().RaftIndex+1, raftIndex, maxCommitBytes)
		if err != nil {
			return markFatal(err)
		}
		if err := r.writeEntries(entries); err != nil {
			return err
		}
		if err := r.applyEntries(entries); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// openImport stops every commit until closeImport.
func (r *replica) openImport(filter store.Filter) (*store.Import, error) {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	if err := r.waitForApplyLocked(); err != nil {
		return nil, err
	}
	staged, err := r.store.OpenImport(filter)
	r.isImporting = err == nil
	return staged, err
}

func (r *replica) closeImport(staged *store.Import) {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	staged.Close()
	r.isImporting = false
}

func (r *replica) installSnapshot(staged *store.Import) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// An earlier marker would be ahead of the disk if the process died during the
	// install, and the next process could not serve reads without a quorum.
	if r.isVerified.Load() {
		staged.BeforePublish = func(position store.Position) error {
			return r.writeMarker(position.RaftIndex, position.Term)
		}
	}
	if err := r.hooks.notifyReplace(staged.RaftIndex(), 0); err != nil {
		return err
	}
	_, err := staged.Install()
	if err == nil {
		err = errors.Join(r.tryVerifyLocked(), r.hooks.notifyApply(nil))
	}
	return errors.Join(err, markFatal(r.store.Err()), markFatal(r.log.Err()))
}
