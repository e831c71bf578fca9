package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Founding describes the first entries of a successor cluster, which one replica writes in place.
//
// They hold all that a restore does, and they never enter a live log: the replica installs their result as a snapshot,
// and keeps them as history behind an entry that counts as holding only events. So no node replays across the jump of
// the log index, and a reader of the log finds a permanent gap there, unless no write is lost.
type Founding struct {
	Plan    *succession.Plan
	Members *membership.List
	// Base is the entry that they follow. It ends the replica's log, or else the file at BackupPath.
	Base       succession.EntryID
	BackupPath string

	FS vfs.FS
	// WorkDirectory holds a copy of the live data. After a crash, Found continues with its content.
	WorkDirectory string
}

// foundingEntriesName is the file with the history entries. It exists once the staged replica is complete.
const foundingEntriesName = "entries"

// Found makes the replica the first of the successor. With a backup, the replica must have been empty.
// It is idempotent until the caller deletes WorkDirectory.
func (r *Replica) Found(ctx context.Context, founding *Founding) (err error) {
	entriesPath := founding.FS.PathJoin(founding.WorkDirectory, foundingEntriesName)
	encoded, err := disk.ReadFile(founding.FS, entriesPath)
	if errors.Is(err, fs.ErrNotExist) {
		if encoded, err = r.stageFounding(ctx, founding); err == nil {
			err = disk.ReplaceFile(founding.FS, entriesPath, encoded)
		}
	}
	if err != nil {
		return err
	}
	content, isIntact := wire.StripChecksum(encoded)
	entries, err := wire.Decode(content, wal.ReadEntries)
	if !isIntact || err != nil {
		return fmt.Errorf("%s is damaged", entriesPath)
	}
	staged, err := founding.openStaged()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.Close()) }()
	if r.Store.Position().Term < founding.Plan.Term {
		if err := r.replaceState(ctx, staged); err != nil {
			return err
		}
	}
	if err := r.RaiseHardState(); err != nil {
		return err
	}
	if afterIndex := r.FindHistoryEnd(); founding.BackupPath != "" && afterIndex < founding.Base.RaftIndex {
		base := store.Position{RaftIndex: founding.Base.RaftIndex, Term: founding.Base.Term}
		events := func(add func(wal.Entry) error) error { return staged.exportEvents(ctx, afterIndex, base, add) }
		if len(founding.Plan.HistoryHolders) > 0 {
			err = r.writeEventsWithGaps(afterIndex, entries[0], events)
		} else {
			err = r.writeHistory(ctx, afterIndex, true, events)
		}
		if err != nil {
			return err
		}
	}
	if err := r.addMissingHistory(ctx, entries[:1], true); err != nil {
		return err
	}
	return r.addMissingHistory(ctx, entries[1:], false)
}

func (f *Founding) openStaged() (*Replica, error) {
	return OpenReplica(f.FS, f.FS.PathJoin(f.WorkDirectory, "log"), f.FS.PathJoin(f.WorkDirectory, "state"))
}

// stageFounding builds the successor's first state in the work directory, and returns its encoded history entries.
func (r *Replica) stageFounding(ctx context.Context, founding *Founding) (_ []byte, err error) {
	if err := founding.FS.RemoveAll(founding.WorkDirectory); err != nil {
		return nil, err
	}
	if err := disk.CreateDirectory(founding.FS, founding.WorkDirectory); err != nil {
		return nil, err
	}
	staged, err := founding.openStaged()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, staged.Close()) }()
	if err := staged.loadBase(ctx, founding, r); err != nil {
		return nil, err
	}
	base, plan := staged.Store.Position(), founding.Plan
	if base.RaftIndex != founding.Base.RaftIndex || base.Term != founding.Base.Term {
		return nil, fmt.Errorf("the data ends at Raft index %d of term %d, expected %d of term %d",
			base.RaftIndex, base.Term, founding.Base.RaftIndex, founding.Base.Term)
	}
	if err := staged.CheckLogIndex(plan.LogIndex); err != nil {
		return nil, err
	}
	changes, err := kv.ListSuccessionChanges(staged.Store, founding.Members, plan.LogIndex, plan.MinLockEmbargo)
	if err != nil {
		return nil, err
	}
	// With these, the feed recognizes a node with lost entries after the log has dropped the base.
	for _, boundary := range []record.TermBoundary{
		{RaftIndex: base.RaftIndex, Term: base.Term},
		{RaftIndex: base.RaftIndex + 1, Term: plan.Term},
	} {
		changes = append(changes, record.Change{Kind: record.KindSystemPut, KeyValue: boundary.Encode()})
	}
	unchanged := record.Batch{BaseLogIndex: base.LogIndex, LastLogIndex: base.LogIndex, ClusterTime: base.ClusterTime}
	separator := wal.Entry{Index: base.RaftIndex + 1, Term: plan.Term, Data: unchanged.Encode()}
	if err := staged.commitEntries(separator); err != nil {
		return nil, err
	}
	step := rebaseStep{
		members: founding.Members, logIndex: plan.LogIndex, term: plan.Term, unixMillis: plan.UnixMillis,
		// During an upgrade, voters of version 3 take part. The successor's leader raises the version once it can.
		clusterVersion: max(staged.Store.ClusterVersion(), version.V3),
	}
	if err := staged.commitRebase(step, changes); err != nil {
		return nil, err
	}
	var encoded []byte
	entries := append([]wal.Entry{founding.describeJump(separator, base)}, staged.rebase.historyEntries...)
	for _, part := range wal.EncodeEntries(entries) {
		encoded = append(encoded, part...)
	}
	return wire.AppendChecksum(encoded, 0), nil
}

// loadBase fills the empty replica from the backup of founding, or else with the state of survivor's whole log.
func (r *Replica) loadBase(ctx context.Context, founding *Founding, survivor *Replica) error {
	if founding.BackupPath != "" {
		file, err := founding.FS.Open(founding.BackupPath)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = r.LoadFileWithTail(ctx, file)
		return err
	}
	if err := survivor.commitWholeLog(ctx); err != nil {
		return err
	}
	return r.replaceState(ctx, survivor)
}

// CommitPrefix applies the replica's whole log if that leads to base. An install keeps only committed entries as
// history, and no other survivor may have these.
func (r *Replica) CommitPrefix(ctx context.Context, base succession.EntryID) error {
	if lastIndex, lastTerm := r.Log.Last(); lastTerm != base.Term || lastIndex > base.RaftIndex {
		return nil
	}
	return r.commitWholeLog(ctx)
}

// commitWholeLog applies the entries that may have been acknowledged before the replica learned of their commit.
func (r *Replica) commitWholeLog(ctx context.Context) error {
	lastIndex, _ := r.Log.Last()
	state := r.Log.HardState()
	state.Commit = lastIndex
	if err := errors.Join(r.Log.Append(nil, state), r.Log.Sync()); err != nil {
		return err
	}
	for r.Store.Position().RaftIndex < lastIndex && ctx.Err() == nil {
		entries, err := r.Log.Read(r.Store.Position().RaftIndex+1, lastIndex, logReadBytes)
		if err != nil {
			return err
		}
		if err := r.Store.Apply(entries); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// replaceState installs the state of source, and keeps the replica's log as history.
func (r *Replica) replaceState(ctx context.Context, source *Replica) error {
	return r.importSnapshot(func(addChunk func([]byte) error) error { return exportChunks(ctx, source.Store, addChunk) })
}

// FindHistoryEnd returns the highest Raft index whose entry the replica holds, or 0.
func (r *Replica) FindHistoryEnd() (raftIndex uint64) {
	for _, held := range r.Store.ListRanges() {
		if held.AfterIndex < held.ThroughIndex {
			raftIndex = held.ThroughIndex
		}
	}
	return raftIndex
}

// addMissingHistory adds those of entries that an earlier attempt has not.
func (r *Replica) addMissingHistory(ctx context.Context, entries []wal.Entry, isEventsOnly bool) error {
	for endIndex := r.FindHistoryEnd(); len(entries) > 0 && entries[0].Index <= endIndex; {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil
	}
	return r.writeHistory(ctx, entries[0].Index-1, isEventsOnly, produceEntries(entries))
}

// HistoryPart is consecutive entries of the log, or with IsEventsOnly some of them.
type HistoryPart struct {
	AfterIndex   uint64
	IsEventsOnly bool
	Entries      []wal.Entry
}

// Truncate removes the entries after the one that covers the Raft index throughIndex, and reports whether p has it.
func (p *HistoryPart) Truncate(throughIndex uint64) (hasIndex bool) {
	position := slices.IndexFunc(p.Entries, func(entry wal.Entry) bool { return entry.Index >= throughIndex })
	if position >= 0 {
		p.Entries = p.Entries[:position+1]
	}
	return position >= 0
}

// ExportHistory passes the entries in (afterIndex, throughIndex] that the replica holds to send, in order.
func (r *Replica) ExportHistory(
	ctx context.Context, afterIndex, throughIndex uint64, send func(HistoryPart) error,
) error {
	for _, held := range r.Store.ListRanges() {
		part := HistoryPart{AfterIndex: max(afterIndex, held.AfterIndex)}
		for lastIndex := min(throughIndex, held.ThroughIndex); part.AfterIndex < lastIndex; {
			var err error
			part.Entries, part.IsEventsOnly, err = r.Store.ReadHistory(part.AfterIndex+1, lastIndex, logReadBytes)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if len(part.Entries) == 0 {
				break
			}
			if err := send(part); err != nil {
				return err
			}
			part.AfterIndex = part.Entries[len(part.Entries)-1].Index
		}
	}
	return nil
}

// AddHistory durably adds a part from ExportHistory.
func (r *Replica) AddHistory(ctx context.Context, part HistoryPart) error {
	return r.writeHistory(ctx, part.AfterIndex, part.IsEventsOnly, produceEntries(part.Entries))
}

// RaiseHardState makes the log's term and commit index cover the installed state, if a crash or an install has not.
func (r *Replica) RaiseHardState() error {
	position := r.Store.Position()
	if r.Log.HardState().Term >= position.Term {
		return nil
	}
	return r.appendEntries(nil, position.RaftIndex, position.Term)
}

// GetEnd returns the last entry of the state in the file.
func (s Summary) GetEnd() succession.EntryID { return s.end }

// GetMembers returns the member list in the file.
func (s Summary) GetMembers() *membership.List { return s.members }
