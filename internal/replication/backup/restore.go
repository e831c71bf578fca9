package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// MaxLogIndex leaves room below the largest etcd revision.
	MaxLogIndex = math.MaxInt64 / 2

	logReadBytes = 8 << 20
)

// ErrNoData is returned for a source that has applied no entry.
var ErrNoData = errors.New("the source holds no data")

// Replica is the storage of one stopped voter or follower.
type Replica struct {
	// OriginClusterID, if set before Rebase, lets the new cluster accept the writes that were queued for that one.
	OriginClusterID identity.ClusterID

	Log   *wal.Log
	Store *store.Store

	rebase *rebase // nil before Rebase
	// keepsLeases is set for the data of etcd, whose clients expect their leases and locks to continue.
	keepsLeases bool
	// incompleteEntries is described at reconstruct.Report.
	incompleteEntries map[uint64]bool
	superseded        store.SupersededChanges // zero unless ScanFile was called
}

// rebase is the step from an old history to a new one.
type rebase struct {
	oldPosition store.Position
	// historyEntries are the entries of that step, each with a batch that covers only one new log index.
	historyEntries []wal.Entry
}

// OpenReplica opens or creates a log and a store.
func OpenReplica(fileSystem vfs.FS, logDirectory, stateDirectory string) (*Replica, error) {
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: logDirectory, FailsOnUnreadableHistory: true})
	if err != nil {
		return nil, err
	}
	state, err := store.Open(store.Options{
		FS: fileSystem, Directory: stateDirectory, Log: log,
		// The copies of a restore take free space, which must not cost the survivor or a copy its events.
		DisablesRetention: true,
		// The next checkpoint has checksums, so without this file the node would later serve with no comparison.
		UncomparedPath: fileSystem.PathJoin(fileSystem.PathDir(stateDirectory), store.UncomparedName),
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	replica := &Replica{Log: log, Store: state}
	if err := cmp.Or(state.RecoverUnreadableHistory(), state.ConfirmSuffixes()); err != nil {
		return nil, errors.Join(err, replica.Close())
	}
	return replica, nil
}

// Close closes the store and the log.
func (r *Replica) Close() error { return errors.Join(r.Store.Close(), r.Log.Close()) }

// ScanFile reads the state in a backup file, so that the load of the same file stores only the last value of each key.
// A backup that was taken under load can have several.
func (r *Replica) ScanFile(ctx context.Context, input io.Reader) error {
	return newFileReader(input).readChunks(func(chunk []byte) error {
		return cmp.Or(ctx.Err(), r.superseded.ScanChunk(chunk))
	})
}

// LoadFile fills the empty replica from a backup file, without its tail.
// After an error the caller must discard the replica.
func (r *Replica) LoadFile(ctx context.Context, input io.Reader) (Summary, error) {
	return r.loadFileWith(ctx, input, func(events entryProducer) entryProducer { return events })
}

// loadFileWith is LoadFile with the history that extend makes of the file's events.
func (r *Replica) loadFileWith(
	ctx context.Context, input io.Reader, extend func(entryProducer) entryProducer,
) (Summary, error) {
	return r.loadFrom(ctx, newFileReader(input), extend)
}

func (r *Replica) loadFrom(
	ctx context.Context, file *fileReader, extend func(entryProducer) entryProducer,
) (Summary, error) {
	err := r.installSnapshot(func(addChunk func([]byte) error) error {
		return file.readChunks(func(chunk []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			filtered, err := r.superseded.FilterChunk(chunk)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrInvalid, err)
			}
			return addChunk(filtered)
		})
	})
	if err == nil && file.hasEvents {
		err = r.writeHistory(ctx, 0, true, extend(file.readEvents))
	}
	if errors.Is(err, store.ErrHistoryMismatch) {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err != nil {
		return Summary{}, err
	}
	return file.summary, nil
}

// CopyFrom fills the empty replica with the state and the events of source, and with
// the rest of source's log. Those entries may have been acknowledged to a client before
// source learned that they were committed.
func (r *Replica) CopyFrom(ctx context.Context, source *Replica) error {
	if err := r.copySnapshotAndEvents(ctx, source, source.bindEventExport(ctx, source.Store.Position())); err != nil {
		return err
	}
	return r.copyLogTail(source)
}

func (r *Replica) copyLogTail(source *Replica) (err error) {
	for lastIndex, _ := source.Log.Last(); err == nil && r.Store.Position().RaftIndex < lastIndex; {
		var entries []wal.Entry
		if entries, err = source.Log.Read(r.Store.Position().RaftIndex+1, lastIndex, logReadBytes); err == nil {
			err = r.commitEntries(entries...)
		}
	}
	return err
}

// entryProducer passes consecutive entries to add.
type entryProducer func(add func(wal.Entry) error) error

func produceEntries(entries []wal.Entry) entryProducer {
	return func(add func(wal.Entry) error) error {
		for _, entry := range entries {
			if err := add(entry); err != nil {
				return err
			}
		}
		return nil
	}
}

// bindEventExport returns the producer of the replica's events through end.
func (r *Replica) bindEventExport(ctx context.Context, end store.Position) entryProducer {
	return func(add func(wal.Entry) error) error { return r.exportEvents(ctx, 0, end, add) }
}

// exportEvents fails if it has skipped a damaged segment whose intact entries it could not recover.
func (r *Replica) exportEvents(
	ctx context.Context, afterIndex uint64, end store.Position, add func(wal.Entry) error,
) error {
	export := eventExport{send: add, startIndex: afterIndex, omitted: r.incompleteEntries}
	if err := export.run(ctx, r.Store, end); err != nil {
		return err
	}
	if err := r.Store.CheckHistoryReadable(afterIndex, end.RaftIndex); err != nil {
		return cmp.Or(r.Store.RecoverUnreadableHistory(), err) // only the former names the cause, such as a full disk
	}
	return nil
}

// copySnapshotAndEvents installs the current state of source, with events as its history.
func (r *Replica) copySnapshotAndEvents(ctx context.Context, source *Replica, events entryProducer) error {
	if source.Store.Position().RaftIndex == 0 {
		return ErrNoData
	}
	err := r.installSnapshot(func(addChunk func([]byte) error) error { return exportChunks(ctx, source.Store, addChunk) })
	if err != nil {
		return err
	}
	return r.writeHistory(ctx, 0, true, events)
}

func (r *Replica) writeHistory(ctx context.Context, afterIndex uint64, isEventsOnly bool, produce entryProducer) error {
	writer, err := r.Store.NewHistoryWriter(afterIndex, 0, isEventsOnly)
	if err != nil {
		return err
	}
	defer writer.Close()
	err = produce(func(entry wal.Entry) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return writer.Append([]wal.Entry{entry})
	})
	if err != nil {
		return err
	}
	return writer.Commit()
}

func (r *Replica) installSnapshot(produce func(addChunk func([]byte) error) error) error {
	if lastIndex, _ := r.Log.Last(); lastIndex > 0 {
		return fmt.Errorf("the destination already holds data through raft index %d", lastIndex)
	}
	return r.importSnapshot(produce)
}

func (r *Replica) importSnapshot(produce func(addChunk func([]byte) error) error) error {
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
		return fmt.Errorf("the new log index %d must be above the old one, %d, and at most %d",
			logIndex, oldIndex, uint64(MaxLogIndex))
	}
	return nil
}

// Rebase starts a new history at logIndex with new members, and releases every lock
// of a backup: the old history may have given it to someone else since. CopyRebasedTo then
// fills the voters of the new cluster.
func (r *Replica) Rebase(members *membership.List, logIndex uint64) error {
	if err := r.CheckLogIndex(logIndex); err != nil {
		return err
	}
	var releases []record.Change
	if !r.keepsLeases {
		var err error
		if releases, err = kv.ListRestoreChanges(r.Store, members, logIndex); err != nil {
			return err
		}
	}
	if r.OriginClusterID != (identity.ClusterID{}) {
		releases = append(releases, kv.NewOriginChange(r.OriginClusterID))
	}
	term := r.Store.Position().Term + 1
	step := rebaseStep{
		members: members, logIndex: logIndex, term: term, unixMillis: time.Now().UnixMilli(),
		clusterVersion: version.Current,
	}
	return r.commitRebase(step, releases)
}

// rebaseStep describes the first entries of a new history.
type rebaseStep struct {
	members        *membership.List
	logIndex, term uint64
	unixMillis     int64
	clusterVersion version.Protocol
}

// commitRebase applies the entries of step, which hold releases.
func (r *Replica) commitRebase(step rebaseStep, releases []record.Change) error {
	old, logIndex := r.Store.Position(), step.logIndex
	parts := kv.SplitRestoreChanges(releases, logIndex)
	foundingIndex := old.RaftIndex + uint64(len(parts))
	stamp := record.Stamp{Writer: record.ClusterWriter, UnixMillis: step.unixMillis}
	r.rebase = &rebase{oldPosition: old}
	for partIndex, changes := range parts {
		previous := r.Store.Position()
		batch := record.Batch{
			BaseLogIndex: previous.LogIndex,
			LastLogIndex: logIndex + uint64(partIndex),
			ClusterTime:  old.ClusterTime,
			Changes:      changes,
		}
		if partIndex == 0 {
			batch.Members = step.members
			batch.Changes = append(batch.Changes, store.NewClusterVersionChange(step.clusterVersion, foundingIndex))
		}
		entry := wal.Entry{Index: previous.RaftIndex + 1, Term: step.term, Data: batch.Encode()}
		span := record.Span{Stamp: stamp, LastIndex: batch.LastLogIndex, ClockRunBase: logIndex - 1}
		historyEntry := entry
		historyEntry.Data = encodeRebaseForHistory(batch, r.Store.Members(), span)
		r.rebase.historyEntries = append(r.rebase.historyEntries, historyEntry)
		if err := r.commitEntries(entry); err != nil {
			return err
		}
	}
	return nil
}

// encodeRebaseForHistory returns batch as readers of the log see it: one log index, with the member changes.
// It omits the puts, which only give leased keys new tokens, and which a consumer would take for new writes.
func encodeRebaseForHistory(batch record.Batch, oldMembers *membership.List, span record.Span) []byte {
	batch.BaseLogIndex = batch.LastLogIndex - 1
	isPut := func(change record.Change) bool { return change.Kind == record.KindPut }
	batch.Changes = slices.DeleteFunc(slices.Clone(batch.Changes), isPut)
	if batch.Members != nil {
		batch.Changes = slices.Concat(batch.Changes, record.ListMemberChanges(oldMembers, batch.Members, batch.LastLogIndex))
	}
	batch.AddAttribution(record.Attribution{span})
	return batch.Encode()
}

// ReadNewestMembers returns the member list at the end of the log, or nil. The entries after the
// applied one may have been acknowledged, as for CopyFrom.
func (r *Replica) ReadNewestMembers() (*membership.List, error) {
	members, _, err := r.ReadLogEnd()
	return members, err
}

// ReadLogEnd is ReadNewestMembers that also returns the log index at the end of the log.
func (r *Replica) ReadLogEnd() (members *membership.List, logIndex uint64, err error) {
	applied := r.Store.Position()
	members, logIndex = r.Store.Members(), applied.LogIndex
	lastIndex, _ := r.Log.Last()
	for index := applied.RaftIndex; index < lastIndex; {
		entries, err := r.Log.Read(index+1, lastIndex, logReadBytes)
		if err != nil {
			return nil, 0, err
		}
		for _, entry := range entries {
			if index = entry.Index; len(entry.Data) == 0 {
				continue
			}
			batch, _, err := record.DecodeMetadata(entry.Data)
			if err != nil {
				return nil, 0, err
			}
			logIndex = batch.LastLogIndex
			if members, err = batch.ApplyMembers(members); err != nil {
				return nil, 0, err
			}
		}
	}
	return members, logIndex, nil
}
