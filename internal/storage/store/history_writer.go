package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// ErrHistoryMismatch reports copied entries that do not continue each other or the entries around them.
var ErrHistoryMismatch = errors.New("copied history does not match the log")

// HistoryWriter adds consecutive committed entries below the live log, and checks that their batches form one
// chain of log indexes with their neighbours. Only an events-only range may have or precede a skip, which is
// a permanent gap. None of its errors latches. After an error only Close is valid.
type HistoryWriter struct {
	output       *wal.HistoryWriter
	isEventsOnly bool
	limit        HistoryBound // the last entry before the next range that the node holds

	logIndex            uint64 // after the last batch, or 0 if that is unknown
	followsEventsOnly   bool   // the last batch holds only events
	isLimitOnEventsOnly bool   // the range after limit holds only events
}

// NewHistoryWriter returns a writer for the entries after (afterIndex, afterTerm). A term of 0 is unknown.
// The entries must have the store's filter, and with isEventsOnly they may lack its puts and deletes.
func (s *historyManager) NewHistoryWriter(afterIndex, afterTerm uint64, isEventsOnly bool) (*HistoryWriter, error) {
	var w *HistoryWriter
	err := s.inspectRanges(func(ranges []wal.Range, position Position) error {
		w = &HistoryWriter{isEventsOnly: isEventsOnly}
		gap := Gap{After: HistoryBound{RaftIndex: afterIndex}}
		for _, held := range ranges {
			isEmptyStart := held.AfterIndex == held.ThroughIndex && held != ranges[len(ranges)-1]
			if held.ThroughIndex == afterIndex {
				gap.After.Term, w.followsEventsOnly = held.ThroughTerm, held.IsEventsOnly
			} else if held.ThroughIndex > afterIndex && !isEmptyStart {
				gap.Through = HistoryBound{RaftIndex: held.AfterIndex, Term: held.AfterTerm}
				w.isLimitOnEventsOnly = held.IsEventsOnly
				break
			}
		}
		if gap.Through.RaftIndex <= afterIndex {
			return fmt.Errorf("%w: Raft index %d is not in a gap or before the history", wal.ErrOverlap, afterIndex+1)
		}
		if differ(afterTerm, gap.After.Term) {
			return fmt.Errorf("%w: entry %d has term %d here, not %d", ErrHistoryMismatch, afterIndex, gap.After.Term, afterTerm)
		}
		if err := s.findLogIndexes(&gap, ranges, position); err != nil {
			return err
		}
		if err := s.recordHistoryFilter(); err != nil {
			return err
		}
		w.logIndex, w.limit = gap.After.LogIndex, gap.Through
		w.output = s.log.NewHistoryWriter(afterIndex, max(afterTerm, gap.After.Term), isEventsOnly)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return w, nil
}

// recordHistoryFilter tells the log what its entries hold. The caller excludes an install.
func (s *historyManager) recordHistoryFilter() error {
	return s.log.SetHistoryFilter(s.Filter().Append(nil))
}

// differ reports whether two values are both known, which 0 is not, and unequal.
func differ(first, second uint64) bool { return first != 0 && second != 0 && first != second }

// Append checks and writes entries. It commits whenever a segment is full.
// An events-only entry stands for many, so the last one may reach beyond the gap, and is then cut at its end.
func (w *HistoryWriter) Append(entries []wal.Entry) error {
	for _, entry := range entries {
		if w.isEventsOnly && entry.Index > w.limit.RaftIndex {
			var err error
			if entry, err = cutEventsOnlyEntry(entry, w.limit); err != nil {
				return err
			}
		}
		if err := w.checkEntry(entry); err != nil {
			return err
		}
		if err := w.output.Append(entry); err != nil {
			return err
		}
	}
	return nil
}

// cutEventsOnlyEntry returns the part of entry that ends at limit.
func cutEventsOnlyEntry(entry wal.Entry, limit HistoryBound) (wal.Entry, error) {
	cut := wal.Entry{Index: limit.RaftIndex, Term: cmp.Or(limit.Term, entry.Term)}
	if len(entry.Data) == 0 {
		return cut, nil
	}
	batch, err := record.Decode(entry.Data)
	if err != nil {
		return cut, fmt.Errorf("%w: entry %d: %w", ErrHistoryMismatch, entry.Index, err)
	}
	if limit.LogIndex == 0 || batch.LastLogIndex <= limit.LogIndex {
		cut.Data = entry.Data
		return cut, nil
	}
	if batch.BaseLogIndex >= limit.LogIndex {
		return cut, nil
	}
	spans, err := batch.DecodeAttribution()
	if err != nil {
		return cut, fmt.Errorf("%w: entry %d: %w", ErrHistoryMismatch, entry.Index, err)
	}
	batch.LastLogIndex = limit.LogIndex
	batch.Changes = slices.DeleteFunc(batch.Changes, func(change record.Change) bool {
		return change.Kind.IsSystem() || change.ModIndex > limit.LogIndex
	})
	last := slices.IndexFunc(spans, func(span record.Span) bool { return span.LastIndex >= limit.LogIndex })
	if last >= 0 {
		spans = spans[:last+1]
		if spans[last].LastIndex > limit.LogIndex {
			spans[last].LastIndex, spans[last].Annotations = limit.LogIndex, nil
		}
	}
	batch.AddAttribution(spans)
	cut.Data = batch.Encode()
	return cut, nil
}

func (w *HistoryWriter) checkEntry(entry wal.Entry) error {
	if entry.Index > w.limit.RaftIndex {
		return fmt.Errorf("%w: entry %d is beyond the gap, which ends at %d", wal.ErrOverlap, entry.Index, w.limit.RaftIndex)
	}
	if len(entry.Data) > 0 {
		batch, _, err := record.DecodeMetadata(entry.Data)
		if err != nil {
			return fmt.Errorf("%w: entry %d: %w", ErrHistoryMismatch, entry.Index, err)
		}
		if batch.LastLogIndex < batch.BaseLogIndex || !w.canContinueAt(batch.BaseLogIndex, w.isEventsOnly) {
			return fmt.Errorf("%w: entry %d goes from log index %d to %d, after log index %d",
				ErrHistoryMismatch, entry.Index, batch.BaseLogIndex, batch.LastLogIndex, w.logIndex)
		}
		w.logIndex, w.followsEventsOnly = batch.LastLogIndex, w.isEventsOnly
	}
	if entry.Index < w.limit.RaftIndex {
		return nil
	}
	w.followsEventsOnly = w.followsEventsOnly || w.isEventsOnly
	if differ(entry.Term, w.limit.Term) || !w.canContinueAt(w.limit.LogIndex, w.isLimitOnEventsOnly) {
		return fmt.Errorf("%w: entry %d has term %d and log index %d, expected term %d and log index %d",
			ErrHistoryMismatch, entry.Index, entry.Term, w.logIndex, w.limit.Term, w.limit.LogIndex)
	}
	return nil
}

// canContinueAt reports whether a batch with baseLogIndex may follow the last one.
func (w *HistoryWriter) canContinueAt(baseLogIndex uint64, isEventsOnly bool) bool {
	switch {
	case !differ(baseLogIndex, w.logIndex):
		return true
	case baseLogIndex > w.logIndex:
		// The range of a backup has no record of the Raft index at which its events begin.
		return w.followsEventsOnly || w.isEventsOnly
	default:
		// An events-only batch spans many entries, and the node may hold the first of those already.
		return isEventsOnly
	}
}

// Commit durably adds the appended entries, and wakes the readers that wait for them. More entries may follow.
func (w *HistoryWriter) Commit() error { return w.output.Commit() }

// Close discards the uncommitted entries.
func (w *HistoryWriter) Close() { w.output.Close() }
