package wal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// salvageReadBytes is how much of a segment one bad sector costs.
const salvageReadBytes = 64 << 10

// EarlierLogName is a subdirectory of a damaged log. It holds the log before that one, whose salvage had not ended.
const EarlierLogName = "earlier"

// Salvage copies the intact committed entries of the damaged log in directory to the ranges that l lacks.
// A sparse log gets them only if both logs have recorded the same filter, and the damaged one reaches minTerm.
// It deletes each segment whose entries it has copied, so it needs little space, and a later call resumes.
// It keeps each segment with an entry above the base of l, which l may have yet to receive.
func (l *Log) Salvage(ctx context.Context, directory string, minTerm uint64, newAppender NewAppenderFunc) error {
	source, sequences, err := l.openFormerLog(ctx, directory)
	if err != nil {
		return err
	}
	err = l.Salvage(ctx, l.options.FS.PathJoin(directory, EarlierLogName), minTerm, newAppender)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if l.options.Sparse && (!source.hasHistoryFilter(l.getHistory().filter) || source.findLastTerm(sequences) < minTerm) {
		return nil
	}
	baseIndex, _ := l.Base()
	held := l.ListRanges()
	if err := source.salvageHistory(held, baseIndex, newAppender); err != nil {
		return err
	}
	output := &salvageWriter{held: held, newAppender: newAppender}
	defer output.close()
	if l.options.Sparse {
		return source.salvageSparseSegments(sequences, baseIndex, output)
	}
	return source.salvageDenseSegments(sequences, baseIndex, output)
}

// salvageDenseSegments copies the live segments of the former log l, and deletes those that end at or below baseIndex.
func (l *Log) salvageDenseSegments(sequences []uint64, baseIndex uint64, output *salvageWriter) error {
	var replay commitReplay
	var scanned []scannedSegment
	for _, sequence := range sequences {
		s := l.newSegment(sequence, 0)
		if !l.hasLiveName(s) {
			continue
		}
		data, _ := l.readDamagedSegment(s) // checksums decide
		if data == nil {
			continue
		}
		for entry := range replay.scanSegment(s, data) {
			if err := cmp.Or(l.ctx.Err(), output.appendEntry(entry.Index-1, entry)); err != nil {
				return err
			}
		}
		if err := output.commit(); err != nil {
			return err
		}
		scanned = append(scanned, scannedSegment{path: s.path, lastIndex: replay.lastIndex})
		for len(scanned) > 0 && scanned[0].lastIndex <= baseIndex && !replay.hasUncommittedThrough(scanned[0].lastIndex) {
			if err := disk.RemoveInSteps(l.ctx, l.options.FS, scanned[0].path); err != nil {
				return err
			}
			scanned = scanned[1:]
		}
	}
	return nil
}

// openFormerLog returns a Log that can only locate and read the files in directory, and the sequences of its segments.
func (l *Log) openFormerLog(ctx context.Context, directory string) (*Log, []uint64, error) {
	former := &Log{options: l.options, files: fileCache{fileSystem: l.options.FS, limit: maxOpenFiles}, ctx: ctx}
	former.options.Directory = directory
	sequences, _, err := former.listFiles()
	if err != nil {
		return nil, nil, err
	}
	former.id = former.findLogID(sequences)
	return former, sequences, nil
}

// RemoveOldestSegment deletes one segment of the damaged log in directory. It returns fs.ErrNotExist if none is left.
func (l *Log) RemoveOldestSegment(ctx context.Context, directory string) error {
	former, sequences, err := l.openFormerLog(ctx, directory)
	if err != nil {
		return err
	}
	err = l.RemoveOldestSegment(ctx, l.options.FS.PathJoin(directory, EarlierLogName))
	if !errors.Is(err, fs.ErrNotExist) || len(sequences) == 0 {
		return err
	}
	oldest := former.newSegment(sequences[0], 0)
	loaded, _ := former.readHistoryManifest() // without it, the order is that of the sequences
	for _, listed := range loaded.listAllSegments() {
		if _, isPresent := slices.BinarySearch(sequences, listed.sequence); isPresent {
			oldest = listed.segment
			break
		}
	}
	return errors.Join(
		disk.RemoveInSteps(ctx, l.options.FS, oldest.path), disk.RemoveInSteps(ctx, l.options.FS, oldest.historyPath))
}

// scannedSegment stays on disk while a later segment may commit its last entries, because a resumed call needs them.
type scannedSegment struct {
	path      string
	lastIndex uint64
}

// findLogID returns 0 if the manifest and every header are damaged. No record verifies then.
func (l *Log) findLogID(sequences []uint64) uint64 {
	if start, err := l.readManifest(); err == nil {
		return start.LogID
	}
	for _, sequence := range sequences {
		var header segmentHeader
		prefix, _, err := l.readPrefix(l.newSegment(sequence, 0))
		if err == nil && decodeBlock("", headerMagic, prefix, &header) == nil {
			return header.LogID
		}
	}
	return 0
}

// salvageHistory copies the intact entries that held lacks from each history segment.
func (l *Log) salvageHistory(held []Range, baseIndex uint64, newAppender NewAppenderFunc) error {
	loaded, _ := l.readHistoryManifest() // without it, nothing shows which entries are committed
	for _, listed := range loaded.listAllSegments() {
		afterIndex := listed.base.index
		for _, next := range held {
			gap := Range{AfterIndex: afterIndex, ThroughIndex: min(next.AfterIndex, listed.last.index)}
			afterIndex = max(afterIndex, next.ThroughIndex)
			if gap.AfterIndex >= gap.ThroughIndex {
				continue
			}
			if err := l.copyUnreadable(listed, gap, newAppender); disk.IsFull(err) {
				return err
			} else if err != nil {
				l.options.Logger.Warn("cannot copy a history segment of the damaged log", "file", listed.path, "error", err)
			}
		}
		if err := l.ctx.Err(); err != nil {
			return err
		}
		if listed.last.index <= baseIndex {
			_ = disk.RemoveInSteps(l.ctx, l.options.FS, listed.historyPath) // the caller deletes the rest
		}
	}
	return nil
}

func (l *Log) hasLiveName(s *segment) bool {
	_, err := l.options.FS.Stat(s.path)
	return err == nil && s.path != s.historyPath
}

// readDamagedSegment returns the content of a segment, with zeros for its unreadable parts, and the first error.
func (l *Log) readDamagedSegment(s *segment) (data []byte, firstErr error) {
	file, err := openSegmentFile(l.options.FS, s)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, min(info.Size(), maxSegmentBytes))
	for offset := 0; offset < len(data); offset += salvageReadBytes {
		err := s.readAt(file, data[offset:min(offset+salvageReadBytes, len(data))], int64(offset))
		firstErr = cmp.Or(firstErr, err)
	}
	return data, firstErr
}

// commitReplay finds the committed entries in a sequence of records of which any may be missing.
type commitReplay struct {
	uncommitted []Entry
	lastIndex   uint64 // of the last entry record
	// hasMissedRecords means that a record which replaced some of uncommitted may be missing.
	hasMissedRecords bool
	// isSealed means that a seal followed the last entry, with no record missing in between.
	isSealed bool
}

func (r *commitReplay) hasUncommittedThrough(index uint64) bool {
	return len(r.uncommitted) > 0 && r.uncommitted[0].Index <= index
}

// scanSegment yields the entries that the valid records in data commit, in ascending order.
func (r *commitReplay) scanSegment(s *segment, data []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		r.hasMissedRecords = true // a reset between two segments leaves no record
		for offset := int64(firstRecordOffset); offset < int64(len(data)); {
			kind, payload, isValid := s.parseRecord(data[offset:], offset)
			offset += getRecordBytes(int64(len(payload)))
			r.hasMissedRecords = r.hasMissedRecords || !isValid
			for _, entry := range r.applyRecord(kind, payload) {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

func (r *commitReplay) applyRecord(kind recordKind, payload []byte) (committed []Entry) {
	findPosition := func(index uint64) int {
		position, _ := slices.BinarySearchFunc(r.uncommitted, index, func(entry Entry, index uint64) int {
			return cmp.Compare(entry.Index, index)
		})
		return position
	}
	if entry, ok := parseEntryPayload(payload); ok && kind == kindEntry {
		r.uncommitted = r.uncommitted[:findPosition(entry.Index)]
		// One leader wrote all entries of a term, so a later one of them confirms the earlier ones and their prefix.
		if count := len(r.uncommitted); r.hasMissedRecords && count > 0 && r.uncommitted[count-1].Term != entry.Term {
			r.uncommitted = nil
		}
		r.uncommitted, r.hasMissedRecords = append(r.uncommitted, entry), false
		r.lastIndex, r.isSealed = entry.Index, false
	}
	if kind == kindSeal {
		r.isSealed = !r.hasMissedRecords
	}
	if state, ok := parseStatePayload(payload); ok && kind == kindState && !r.hasMissedRecords {
		count := findPosition(state.Commit + 1)
		committed, r.uncommitted = r.uncommitted[:count], r.uncommitted[count:]
	}
	return committed
}

// salvageWriter appends the entries that held lacks, with one appender for each run of consecutive indexes.
type salvageWriter struct {
	held         []Range // without those before the last entry
	newAppender  NewAppenderFunc
	isEventsOnly bool
	appender     HistoryAppender
	last         entryID
}

// appendEntry takes an entry that covers the indexes in (afterIndex, entry.Index].
func (w *salvageWriter) appendEntry(afterIndex uint64, entry Entry) error {
	for len(w.held) > 0 && w.held[0].ThroughIndex < entry.Index {
		w.held = w.held[1:]
	}
	if len(w.held) == 0 || entry.Index > w.held[0].AfterIndex || entry.Index <= w.last.index {
		return nil
	}
	if afterIndex != w.last.index {
		if err := w.commit(); err != nil {
			return err
		}
		w.last = entryID{index: afterIndex}
	}
	if w.appender == nil {
		appender, err := w.newAppender(w.last.index, w.last.term, w.isEventsOnly)
		if err != nil {
			return err
		}
		w.appender = appender
	}
	w.last = entryID{index: entry.Index, term: entry.Term}
	return w.appender.Append([]Entry{entry})
}

func (w *salvageWriter) commit() error {
	if w.appender == nil {
		return nil
	}
	defer w.close()
	return w.appender.Commit()
}

func (w *salvageWriter) close() {
	if w.appender != nil {
		w.appender.Close()
		w.appender = nil
	}
}
