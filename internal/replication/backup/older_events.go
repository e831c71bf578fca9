package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// CopyWithOlderEvents is CopyFrom, but takes the events through the index of a backup from that file,
// and from source only where the file has a gap.
// A follower lacks the events from before it joined. The backup must be of clusterID, which is
// source's cluster, or the one that this cluster was restored from.
func (r *Replica) CopyWithOlderEvents(
	ctx context.Context, source *Replica, clusterID identity.ClusterID, input io.ReadSeeker,
) error {
	file := newFileReader(input)
	if err := file.readChunks(func([]byte) error { return ctx.Err() }); err != nil {
		return err
	}
	end, position := file.chunks.last.Position, source.Store.Position()
	isFoundingBackup, err := kv.IsRestoredFrom(source.Store, end)
	switch {
	case err != nil:
		return err
	case !file.hasEvents:
		return errors.New("the backup has no events")
	case file.summary.ClusterID != clusterID && !isFoundingBackup:
		return fmt.Errorf("the backup is of cluster %s, and the node's cluster %s was not restored from it",
			file.summary.ClusterID, clusterID)
	}
	held, err := source.SummarizeEvents(ctx)
	if err != nil {
		return err
	}
	merge := func(events entryProducer) entryProducer {
		return source.mergeEvents(ctx, held.Ranges, events, end.LogIndex)
	}
	err = source.checkHistoryIncludes(end)
	switch {
	case err != nil:
	case end.RaftIndex > position.RaftIndex: // source has not applied that far, so the state comes from the backup too
		if _, err = input.Seek(0, io.SeekStart); err == nil {
			_, err = r.loadFileWith(ctx, input, merge)
		}
	default:
		err = r.copySnapshotAndEvents(ctx, source, func(add func(wal.Entry) error) error {
			var tail []wal.Entry
			file.visitTail = func(entry wal.Entry) { tail = append(tail, entry) }
			if err := merge(file.readEvents)(add); err != nil {
				return err
			}
			tailIndex, err := source.exportConfirmedTail(tail, add)
			if err != nil {
				return err
			}
			return source.exportEvents(ctx, max(end.RaftIndex, tailIndex), position, add)
		})
	}
	if err != nil {
		return err
	}
	copied, err := r.SummarizeEvents(ctx)
	if err != nil {
		return err
	}
	for _, needed := range held.Ranges {
		isCovering := func(other IndexRange) bool { return other.First <= needed.First && other.Last >= needed.Last }
		if !slices.ContainsFunc(copied.Ranges, isCovering) {
			return fmt.Errorf("the node has the events of the log indexes %d to %d, and the backup lacks some of them",
				needed.First, needed.Last)
		}
	}
	return r.copyLogTail(source)
}

// checkHistoryIncludes fails unless the position of a backup is in the replica's history or its unapplied log.
func (r *Replica) checkHistoryIncludes(end store.Position) error {
	var hasDiverged bool
	var err error
	switch lastIndex, _ := r.Log.Last(); {
	case end.RaftIndex > lastIndex:
		return fmt.Errorf("the backup at log index %d is newer than the node at %d; restore from the backup",
			end.LogIndex, r.Store.Position().LogIndex)
	case end.RaftIndex > r.Store.Position().RaftIndex:
		var term uint64
		term, err = r.Log.Term(end.RaftIndex)
		hasDiverged = term != end.Term
	default:
		hasDiverged, err = feed.HasDiverged(r.Store, end)
	}
	if err == nil && hasDiverged {
		return fmt.Errorf("the backup ends at Raft index %d in term %d, which is not in the node's history; "+
			"after a forced recovery, use a backup from before the lost writes", end.RaftIndex, end.Term)
	}
	return err
}

// MissingEvents describes the part of the log that a replica lacks.
type MissingEvents struct {
	// LastIndex is the highest log index that the replica lacks, or 0.
	LastIndex uint64

	// isRestored is set if the cluster is from a restore, which has skipped some log indexes.
	isRestored bool
	// endsAtRestore is set if that restore has skipped or written LastIndex, which therefore has no appended event.
	endsAtRestore bool
}

// FindMissingEvents returns the part of the log that the replica lacks.
func (r *Replica) FindMissingEvents() (MissingEvents, error) {
	last, err := r.findLastMissingEntry()
	foundingIndex := r.Store.FoundingIndex()
	return MissingEvents{
		LastIndex: last.LogIndex, isRestored: foundingIndex > 0, endsAtRestore: last.RaftIndex+1 == foundingIndex,
	}, err
}

// findLastMissingEntry returns the zero value if the replica has the whole log.
func (r *Replica) findLastMissingEntry() (store.HistoryBound, error) {
	r.Store.EnableBackfill(false)
	gaps, err := r.Store.ListGaps()
	if err != nil {
		return store.HistoryBound{}, err
	}
	for _, gap := range slices.Backward(gaps) {
		if !gap.IsOldest && gap.Through.LogIndex > gap.After.LogIndex {
			return gap.Through, nil
		}
	}
	oldestIndex, err := r.Store.GetOldestLogIndex()
	if err != nil || oldestIndex <= record.InitialLogIndex+1 {
		return store.HistoryBound{}, err
	}
	return store.HistoryBound{RaftIndex: r.Store.ListRanges()[0].AfterIndex, LogIndex: oldestIndex - 1}, nil
}

// IsCoveredBy reports whether events holds the missing events from the log index firstIndex on.
func (m MissingEvents) IsCoveredBy(events *EventSummary, firstIndex uint64) bool {
	findRange := func(logIndex uint64) int {
		return slices.IndexFunc(events.Ranges, func(held IndexRange) bool {
			return held.First <= logIndex && logIndex <= held.Last
		})
	}
	firstRange, lastRange := findRange(firstIndex), findRange(m.LastIndex)
	switch {
	case m.LastIndex < firstIndex:
		return true
	case firstRange < 0:
		return false
	case m.isRestored: // a gap between two ranges may be the indexes that a restore has skipped
		return m.endsAtRestore || firstRange == lastRange || (lastRange >= 0 && !events.hasGapAfterRestore)
	default:
		return firstRange == lastRange
	}
}

// SummarizeEvents describes the events that the replica holds.
func (r *Replica) SummarizeEvents(ctx context.Context) (*EventSummary, error) {
	events := newEventSequence(r.Store.Position())
	err := r.exportEvents(ctx, 0, events.snapshot, events.addEntry)
	foundingIndex := r.Store.FoundingIndex()
	events.summary.hasGapAfterRestore = foundingIndex > 0 && events.lastGapRaftIndex >= foundingIndex
	return &events.summary, err
}

// Save writes a backup file with the applied state, the events and the unapplied entries of the replica.
func (r *Replica) Save(ctx context.Context, clusterID identity.ClusterID, output io.Writer) error {
	position := r.Store.Position()
	if position.RaftIndex == 0 {
		return ErrNoData
	}
	var flags byte
	if lastIndex, _ := r.Log.Last(); lastIndex > position.RaftIndex {
		flags = hasTailFlag
	}
	writer, err := newFileWriterWithFlags(output, clusterID, time.Now(), flags)
	if err != nil {
		return err
	}
	if err := exportChunks(ctx, r.Store, writer.addChunk); err != nil {
		return err
	}
	if err := writer.startEvents(); err != nil {
		return err
	}
	addEvents := func(entry wal.Entry) error { return writer.addEvents(encodeEventEntry(entry)) }
	if err := r.exportEvents(ctx, 0, position, addEvents); err != nil {
		return err
	}
	if flags == hasTailFlag {
		if err := r.saveTail(writer); err != nil {
			return err
		}
	}
	_, err = writer.finish()
	return err
}
