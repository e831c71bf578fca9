package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// sparseScan finds the range of each intact entry in segments whose indexes skip. Such entries are all committed,
// and each covers the indexes after its predecessor, whose record may be damaged.
type sparseScan struct {
	log *Log
	// afterIndex precedes the range of the next entry, if isAfterIndexKnown is set.
	afterIndex        uint64
	isAfterIndexKnown bool
	// coveredIndex is the end of the last range, or the index after which the scan began.
	coveredIndex uint64
}

func (l *Log) newSparseScan(baseIndex uint64) *sparseScan {
	return &sparseScan{log: l, afterIndex: baseIndex, isAfterIndexKnown: true, coveredIndex: baseIndex}
}

// scanSegment yields each intact entry in data, with the index after which its range begins. It omits an entry
// whose predecessor is unknown, because that range may begin at any lost index.
func (r *sparseScan) scanSegment(s *segment, data []byte) iter.Seq2[uint64, Entry] {
	return func(yield func(uint64, Entry) bool) {
		for offset := int64(firstRecordOffset); offset < int64(len(data)); {
			kind, payload, isValid := s.parseRecord(data[offset:], offset)
			offset += getRecordBytes(int64(len(payload)))
			if !isValid {
				r.isAfterIndexKnown = false
				continue
			}
			if kind == kindSeal {
				return
			}
			// A leaf's append ends with the commit index of its last entry.
			if state, ok := parseStatePayload(payload); ok && kind == kindState && !r.isAfterIndexKnown {
				r.afterIndex, r.isAfterIndexKnown = state.Commit, true
			}
			if entry, ok := parseEntryPayload(payload); ok && kind == kindEntry {
				if afterIndex, isNewRange := r.advanceTo(s, entry.Index); isNewRange && !yield(afterIndex, entry) {
					return
				}
			}
		}
		r.isAfterIndexKnown = false // the seal is missing, and perhaps entries before it
	}
}

// advanceTo returns the start of the range that ends at index, if that is known and follows the earlier ranges.
func (r *sparseScan) advanceTo(s *segment, index uint64) (afterIndex uint64, isNewRange bool) {
	afterIndex, isKnown := r.afterIndex, r.isAfterIndexKnown
	if !isKnown {
		afterIndex, isKnown = r.log.findPrecedingIndex(s, index)
	}
	r.afterIndex, r.isAfterIndexKnown = index, true
	if !isKnown || afterIndex < r.coveredIndex || index <= afterIndex {
		return 0, false
	}
	r.coveredIndex = index
	return afterIndex, true
}

// findPrecedingIndex returns the index in the slot before that of index, if s is sealed and those slots are intact.
func (l *Log) findPrecedingIndex(s *segment, index uint64) (precedingIndex uint64, isFound bool) {
	s = l.newSegment(s.sequence, 0) // the caller may still read its own
	defer l.files.closeSegment(s)
	sealed, err := l.loadSealed(s)
	if err != nil {
		return 0, false
	}
	position, err := l.findPosition(&sealed, index)
	if err != nil || position == 0 || position == sealed.count {
		return 0, false
	}
	slots, err := l.readSlots(&sealed, position-1, 2)
	if err != nil || slots[1].index != index {
		return 0, false
	}
	return slots[0].index, true
}

// hasHistoryFilter reports whether the entries of the former log l are known to have filter.
func (l *Log) hasHistoryFilter(filter []byte) bool {
	loaded, err := l.readHistoryManifest()
	return err == nil && len(filter) > 0 && bytes.Equal(loaded.filter, filter)
}

// RecordMissingFilter is SetHistoryFilter for the damaged log in directory, unless that has a history manifest.
func RecordMissingFilter(fileSystem vfs.FS, directory string, filter []byte) error {
	reader := &Log{options: Options{FS: fileSystem}}
	former, _, err := reader.openFormerLog(context.Background(), directory)
	if err != nil {
		return err
	}
	if _, err := fileSystem.Stat(former.getHistoryManifestPath()); !errors.Is(err, fs.ErrNotExist) || former.id == 0 {
		return err
	}
	return former.writeHistoryManifest(history{filter: filter})
}

// findLastTerm returns the term of the last intact entry in the live segments of the former log l, or of its base.
func (l *Log) findLastTerm(sequences []uint64) uint64 {
	start, _ := l.readManifest() // without it, only the entries count
	for _, sequence := range slices.Backward(sequences) {
		s := l.newSegment(sequence, 0)
		if !l.hasLiveName(s) || sequence < start.FirstSequence {
			continue
		}
		data, _ := l.readDamagedSegment(s) // checksums decide
		var lastTerm uint64
		for _, entry := range l.newSparseScan(0).scanSegment(s, data) {
			lastTerm = entry.Term
		}
		if lastTerm > 0 {
			return lastTerm
		}
	}
	return start.BaseTerm
}

// salvageSparseSegments is salvageDenseSegments for a sparse log.
func (l *Log) salvageSparseSegments(sequences []uint64, baseIndex uint64, output *salvageWriter) error {
	start, _ := l.readManifest() // without it, no segment has FirstSequence
	scan, nextSequence := l.newSparseScan(start.BaseIndex), start.FirstSequence
	var copiedPath string
	for _, sequence := range sequences {
		s := l.newSegment(sequence, 0)
		if !l.hasLiveName(s) || sequence < start.FirstSequence { // an obsolete segment may have another filter
			continue
		}
		scan.isAfterIndexKnown = scan.isAfterIndexKnown && sequence == nextSequence
		nextSequence = sequence + 1
		data, _ := l.readDamagedSegment(s) // checksums decide
		for afterIndex, entry := range scan.scanSegment(s, data) {
			if err := cmp.Or(l.ctx.Err(), output.appendEntry(afterIndex, entry)); err != nil {
				return err
			}
		}
		if err := output.commit(); err != nil {
			return err
		}
		if scan.coveredIndex > baseIndex {
			continue
		}
		// The last copied segment stays, because it shows a resumed call where the next range begins.
		if copiedPath != "" {
			if err := disk.RemoveInSteps(l.ctx, l.options.FS, copiedPath); err != nil {
				return err
			}
		}
		copiedPath = s.path
	}
	return nil
}
