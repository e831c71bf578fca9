package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// eventFlushInterval keeps a transfer from timing out while a long part of the log has no event.
const eventFlushInterval = frameTimeout / 6

// errOvertaken means that entries which belong in a backup were deleted before it could read them.
var errOvertaken = errors.New("retention has overtaken the backup; repeat it on a faster link, or raise the retention")

// eventExport turns a log into coalesced entries that hold only its appended events.
type eventExport struct {
	send func(wal.Entry) error
	// startIndex is the Raft index after which the export begins.
	startIndex uint64
	// required has the entries whose absence fails the export.
	required []wal.Range
	// omitted has the Raft indexes of the entries that count as a gap.
	omitted map[uint64]bool
	// onProgress, if set, gets the Raft index through which the export no longer needs the log.
	onProgress func(raftIndex uint64)

	filter leaffilter.Batch
	// addedIndex and sentIndex are the Raft indexes of the last entry given to filter, and to send.
	addedIndex, sentIndex uint64
	logIndex              uint64 // after the last batch that was added
	sentAt                time.Time
}

func (e *eventExport) begin() {
	e.filter = leaffilter.Batch{Prefixes: membership.AllPrefixes, IsEventsOnly: true}
	e.addedIndex, e.sentIndex, e.sentAt = e.startIndex, e.startIndex, time.Now()
}

// run passes the events that source holds after startIndex and through position to send. The last entry has the
// Raft index of position. A part of the log that source lacks becomes a skip of log indexes between two entries.
func (e *eventExport) run(ctx context.Context, source *store.Store, position store.Position) error {
	e.begin()
	for from := e.startIndex + 1; ; {
		if first, _ := findNextRange(source, from, position.RaftIndex); first > from {
			// The gap may be a damaged segment with intact entries, for whose copy a full disk has no space.
			if source.RecoverUnreadableHistory() != nil {
				if err := source.VisitUnreadableEntries(from-1, position.RaftIndex, e.addEntries); err != nil {
					return err
				}
				from = max(from, e.addedIndex+1)
			}
		}
		first, through := findNextRange(source, from, position.RaftIndex)
		if err := e.checkSkip(source, from-1, min(first-1, position.RaftIndex)); err != nil {
			return err
		}
		if from = first; from > through {
			break
		}
		if e.onProgress != nil {
			e.onProgress(from - 1)
		}
		var entries []wal.Entry
		err := source.GetBudget().RunStep(ctx, background.PriorityNormal, func() (err error) {
			entries, _, err = source.ReadHistory(from, through, logReadBytes)
			return err
		})
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case store.IsMissingFromLog(err): // retention has just removed the range, or the read has found damage
			continue
		case err != nil:
			return err
		case len(entries) == 0:
			from = through + 1
			continue
		}
		if err := e.addEntries(entries); err != nil {
			return err
		}
		from = e.addedIndex + 1
	}
	if err := e.flush(); err != nil || e.sentIndex == position.RaftIndex {
		return err
	}
	return e.send(wal.Entry{Index: position.RaftIndex, Term: position.Term})
}

// checkSkip fails if the export may not omit the Raft indexes in (afterIndex, throughIndex], which source lacks.
func (e *eventExport) checkSkip(source *store.Store, afterIndex, throughIndex uint64) error {
	if afterIndex >= throughIndex {
		return nil
	}
	// Retention moves the start of the log. Damage leaves the start, and makes a gap.
	isDeleted := source.ListRanges()[0].AfterIndex > afterIndex
	isRequired := slices.ContainsFunc(e.required, func(required wal.Range) bool {
		return max(required.AfterIndex, afterIndex) < min(required.ThroughIndex, throughIndex)
	})
	switch {
	case isDeleted && (isRequired || e.addedIndex > e.startIndex):
		return fmt.Errorf("%w (at entry %d)", errOvertaken, afterIndex+1)
	case isRequired:
		return fmt.Errorf("the entries %d to %d became unreadable during the backup", afterIndex+1, throughIndex)
	default:
		return nil
	}
}

// findNextRange returns the first Raft indexes within [from, through] that source holds, or an empty range.
func findNextRange(source *store.Store, from, through uint64) (first, last uint64) {
	for _, held := range source.ListRanges() {
		if held.ThroughIndex >= from && held.ThroughIndex > held.AfterIndex {
			return max(from, held.AfterIndex+1), min(through, held.ThroughIndex)
		}
	}
	return through + 1, through
}

func (e *eventExport) addEntries(entries []wal.Entry) error {
	var cache leaffilter.Cache
	for _, entry := range entries {
		if e.omitted[entry.Index] {
			entry.Data = nil
		}
		if len(entry.Data) > 0 {
			header, err := record.DecodeHeader(entry.Data)
			if err != nil {
				return fmt.Errorf("decode entry %d: %w", entry.Index, err)
			}
			switch {
			case header.BaseLogIndex > e.logIndex: // one batch must not span a gap
				err = e.flush()
			case header.BaseLogIndex == e.logIndex:
			case header.LastLogIndex > e.logIndex: // an events-only entry may repeat the entries before its range
				entry.Data, err = leaffilter.TrimBatch(entry.Data, e.logIndex)
			default:
				entry.Data = nil
			}
			if err != nil {
				return err
			}
			e.logIndex = max(e.logIndex, header.LastLogIndex)
		}
		e.addedIndex = entry.Index
		if err := e.filter.AddEntries(&cache, []wal.Entry{entry}, e.sendEntries); err != nil {
			return err
		}
	}
	if time.Since(e.sentAt) >= eventFlushInterval {
		return e.flush()
	}
	return nil
}

func (e *eventExport) flush() error {
	if e.addedIndex == e.sentIndex {
		return nil
	}
	return e.sendEntries(e.filter.TakeEntry())
}

func (e *eventExport) sendEntries(entries ...wal.Entry) error {
	for _, entry := range entries {
		if err := e.send(entry); err != nil {
			return err
		}
		e.sentIndex, e.sentAt = entry.Index, time.Now()
	}
	return nil
}

func encodeEventEntry(entry wal.Entry) []byte {
	return append(wire.AppendUint(wire.AppendUint(nil, entry.Index), entry.Term), entry.Data...)
}

// IndexRange holds the log indexes from First through Last.
type IndexRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// EventSummary describes the appended events of a backup.
type EventSummary struct {
	Count uint64 `json:"count"`
	// Ranges are the log indexes whose events the backup holds. Retention or a restore removed the others.
	Ranges []IndexRange `json:"ranges"`

	// hasGapAfterRestore is set by SummarizeEvents if a gap between two of Ranges follows the cluster's last restore.
	hasGapAfterRestore bool
}

// eventSequence checks that encoded entries are the events that belong to a snapshot.
type eventSequence struct {
	snapshot  store.Position
	raftIndex uint64 // of the last entry
	summary   EventSummary
	// lastGapRaftIndex is that of the entry before the last gap between two ranges, or 0.
	lastGapRaftIndex uint64
}

func newEventSequence(snapshot store.Position) *eventSequence {
	return &eventSequence{snapshot: snapshot, summary: EventSummary{Ranges: []IndexRange{}}}
}

func (s *eventSequence) add(encoded []byte) (wal.Entry, error) {
	decoder := wire.NewDecoder(encoded)
	entry := wal.Entry{Index: decoder.ReadUint(), Term: decoder.ReadUint()}
	entry.Data = decoder.ReadRaw(uint64(decoder.Len()))
	err := decoder.Err()
	if err == nil {
		err = s.addEntry(entry)
	}
	if err != nil {
		return wal.Entry{}, fmt.Errorf("%w: the events at or after entry %d: %w", ErrInvalid, s.raftIndex, err)
	}
	return entry, nil
}

func (s *eventSequence) addEntry(entry wal.Entry) error {
	if entry.Index <= s.raftIndex || entry.Index > s.snapshot.RaftIndex {
		return fmt.Errorf("entry %d is out of order, or after the snapshot at %d", entry.Index, s.snapshot.RaftIndex)
	}
	if entry.Index == s.snapshot.RaftIndex && entry.Term != s.snapshot.Term {
		return fmt.Errorf("entry %d has term %d, and the snapshot has term %d", entry.Index, entry.Term, s.snapshot.Term)
	}
	previousRaftIndex := s.raftIndex
	s.raftIndex = entry.Index
	if len(entry.Data) == 0 {
		return nil
	}
	batch, err := record.Decode(entry.Data)
	if err != nil {
		return err
	}
	if batch.LastLogIndex > s.snapshot.LogIndex {
		return fmt.Errorf("log index %d is after the snapshot at %d", batch.LastLogIndex, s.snapshot.LogIndex)
	}
	for index := range batch.Changes {
		if change := &batch.Changes[index]; change.Kind == record.KindEvent && !change.IsMemberChange() {
			s.summary.Count++
		}
	}
	ranges := s.summary.Ranges
	switch {
	case batch.LastLogIndex == batch.BaseLogIndex:
	case len(ranges) > 0 && ranges[len(ranges)-1].Last >= batch.BaseLogIndex:
		ranges[len(ranges)-1].Last = batch.LastLogIndex
	default:
		if len(ranges) > 0 {
			s.lastGapRaftIndex = previousRaftIndex
		}
		s.summary.Ranges = append(s.summary.Ranges, IndexRange{First: batch.BaseLogIndex + 1, Last: batch.LastLogIndex})
	}
	return nil
}

func (s *eventSequence) finish() (*EventSummary, error) {
	if s.raftIndex != s.snapshot.RaftIndex {
		return nil, fmt.Errorf("%w: the events end at entry %d, and the snapshot is at %d",
			ErrInvalid, s.raftIndex, s.snapshot.RaftIndex)
	}
	return &s.summary, nil
}
