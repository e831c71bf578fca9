package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// BeginRepair empties the log in options.Directory, which may be damaged, and keeps its committed entries as the
// former log. It copies no entry. The log keeps its ID, because that seeds the checksums of those entries.
// defaultFilter describes them if the log has recorded no filter. After a crash or an error, the caller must
// repeat the call before Open. A repetition keeps the former log of the first call.
//
// saveUncommitted, if not nil, gets the later entries of a dense log while they are still on the disk, in runs of
// consecutive indexes. It is not called if there is none.
func BeginRepair(options Options, defaultFilter []byte, saveUncommitted func(runs [][]Entry) error) error {
	l, err := newLog(options)
	if err != nil {
		return err
	}
	if err := errors.Join(l.beginRepair(defaultFilter, saveUncommitted), l.releaseResources()); err != nil {
		return fmt.Errorf("begin the repair of log %s: %w", options.Directory, err)
	}
	return nil
}

func (l *Log) beginRepair(defaultFilter []byte, saveUncommitted func([][]Entry) error) error {
	if err := disk.CreateDirectory(l.options.FS, l.options.Directory); err != nil {
		return err
	}
	sequences, start, err := l.loadDamagedManifest()
	if err != nil {
		return err
	}
	former, err := l.manifests.readHistoryManifest()
	if err != nil && !isDamage(err) {
		return err
	}
	if len(former.filter) == 0 {
		former.filter = defaultFilter
	}
	known := *cmp.Or(start, &manifest{})
	liveSequences := slices.DeleteFunc(slices.Clone(sequences), func(sequence uint64) bool {
		_, err := l.options.FS.Stat(l.segments.newSegment(sequence, 0).path)
		return sequence < known.FirstSequence || sequence&copiedSequenceBit != 0 || errors.Is(err, fs.ErrNotExist)
	})
	found, err := l.findCommittedRanges(liveSequences, known)
	if err != nil {
		return err
	}
	if !former.hasStart && start != nil {
		former.start, former.hasStart = entryID{index: start.BaseIndex, term: start.BaseTerm}, true
	}
	for _, listed := range found {
		former = former.extend(listed)
	}
	// A new segment must not take the name of one that is listed and missing.
	var lastSequence uint64
	committedIndex := known.BaseIndex
	for _, listed := range former.listAllSegments() {
		sequences = append(sequences, listed.sequence)
		committedIndex = max(committedIndex, listed.last.index)
	}
	if saveUncommitted != nil && !l.options.Sparse {
		runs, err := l.findUncommittedRuns(liveSequences, committedIndex)
		if err == nil && len(runs) > 0 {
			err = saveUncommitted(runs)
		}
		if err != nil {
			return fmt.Errorf("keep the entries above index %d: %w", committedIndex, err)
		}
	}
	for _, sequence := range sequences {
		if sequence&copiedSequenceBit == 0 {
			lastSequence = max(lastSequence, sequence)
		}
	}
	if err := l.manifests.writeFormerManifest(former); err != nil {
		return err
	}
	first := l.segments.newSegment(lastSequence+1, minSegmentBytes+sectorBytes)
	if err := l.segments.createSegment(first, nil); err != nil {
		return err
	}
	return l.manifests.writeManifest(first.sequence, entryID{}, HardState{})
}

// isDamage reports whether err describes a file, and not a disk that may work again later.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, errUnreadableSector) || errors.Is(err, fs.ErrNotExist)
}

// loadDamagedManifest sets l.id, and returns the sequences of all files. start is nil if the manifest is damaged.
func (l *Log) loadDamagedManifest() (sequences []uint64, start *manifest, err error) {
	if sequences, _, err = l.segments.listFiles(); err != nil {
		return nil, nil, err
	}
	var loaded manifest
	err = l.segments.retryHistoryRead(func() (err error) {
		loaded, err = l.manifests.readManifest()
		return err
	})
	if err == nil {
		l.id = loaded.LogID
		return sequences, &loaded, nil
	}
	for _, sequence := range sequences {
		if !isDamage(err) {
			break
		}
		err = l.segments.retryHistoryRead(func() (err error) {
			l.id, err = l.segments.readHeaderLogID(sequence)
			return err
		})
	}
	if isDamage(err) { // no record verifies without the ID
		l.id, err = rand.Uint64(), nil
	}
	return sequences, nil, err
}

// extend appends listed to h, unless h has its file or a later index already.
func (h history) extend(listed historySegment) history {
	if !h.hasStart {
		h.start, h.hasStart = listed.base, true
	}
	end := h.start
	if count := len(h.segments); count > 0 {
		end = h.segments[count-1].last
	}
	isSameFile := func(other historySegment) bool { return other.sequence == listed.sequence }
	if listed.base.index < end.index || slices.ContainsFunc(h.unreadable, isSameFile) {
		return h
	}
	if listed.base.index == end.index {
		listed.base.term = end.term
	}
	h.segments = append(h.segments, listed)
	return h
}

// rangeFinder finds the committed entries of each live segment. It reads only the summary and the last
// slots of a sealed segment, and every record of any other.
type rangeFinder struct {
	log *Log
	// found has a last index of 0 for a segment without a committed entry.
	found  []historySegment
	dense  commitReplay
	sparse *sparseScan
}

// findCommittedRanges returns the live segments that hold committed entries, with only their ranges set.
func (l *Log) findCommittedRanges(sequences []uint64, known manifest) ([]historySegment, error) {
	if err := l.sealActiveSegment(sequences); err != nil {
		return nil, err
	}
	finder := rangeFinder{log: l, sparse: l.segments.newSparseScan(known.BaseIndex)}
	nextSequence := known.FirstSequence
	for _, sequence := range sequences {
		if sequence != nextSequence {
			finder.dense.hasMissedRecords, finder.sparse.isAfterIndexKnown = true, false
		}
		nextSequence = sequence + 1
		if err := finder.addSegment(l.segments.newSegment(sequence, 0)); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(finder.found, func(listed historySegment) bool { return listed.last.index == 0 }), nil
}

// sealActiveSegment seals the last segment that has a record if it is intact, so that its entries need no copy.
// An earlier segment without a seal stays so, because a seal states that the next segment continues it.
func (l *Log) sealActiveSegment(sequences []uint64) error {
	for _, sequence := range slices.Backward(sequences) {
		s := l.segments.newSegment(sequence, 0)
		if _, err := l.segments.loadSealed(s); err == nil {
			return nil
		}
		var result *scan
		err := l.segments.retryHistoryRead(func() (err error) {
			result, err = l.scanSegment(s)
			return err
		})
		if err == nil && result.endOffset == firstRecordOffset { // a spare, whose space the manifests may need
			if err := disk.RemoveInSteps(l.ctx, l.options.FS, s.path); err != nil {
				return err
			}
			continue
		}
		if err == nil && result.count > 0 {
			err = l.writeSeal(result)
		}
		if isDamage(err) || disk.IsFull(err) { // the intact entries are copied later
			return nil
		}
		return err
	}
	return nil
}

func (l *Log) writeSeal(result *scan) error {
	if err := disk.BreakHardLinks(l.options.FS, result.path); err != nil {
		return err
	}
	if err := l.segments.repair(result); err != nil || result.slotsOffset != 0 {
		return err
	}
	if err := l.activate(result.view, result.endOffset); err != nil {
		return err
	}
	w := &l.writer
	w.state = l.state
	sealed := w.bufferSeal()
	if err := l.writeAndSync(); err != nil {
		return err
	}
	if err := l.segments.writeSummary(w.file, &sealed); err != nil {
		return err
	}
	return w.file.SyncData()
}

func (f *rangeFinder) addSegment(s *segment) error {
	l := f.log
	defer l.segments.files.closeSegment(s)
	err := l.segments.retryHistoryRead(func() error {
		sealed, err := l.segments.loadSealed(s)
		switch {
		case err != nil:
			return err
		case l.options.Sparse:
			return f.addSealedSparse(sealed)
		default:
			return f.addSealedDense(sealed)
		}
	})
	if !isDamage(err) {
		return err
	}
	data, err := l.segments.readIntactSectors(s)
	if err != nil {
		return err
	}
	if l.options.Sparse {
		f.addScannedSparse(s, data)
	} else {
		f.addScannedDense(s, data)
	}
	return nil
}

// readIntactSectors is readDamagedSegment that fails only during an outage of the disk.
func (st *segmentStore) readIntactSectors(s *segment) (data []byte, err error) {
	err = st.retryHistoryRead(func() (err error) {
		data, err = st.readDamagedSegment(s)
		return err
	})
	if isDamage(err) {
		return data, nil
	}
	return data, err
}

// addSealedDense replays the slots that decide what is committed: the first, which may replace entries of earlier
// segments, and those from the last committed one on.
func (f *rangeFinder) addSealedDense(sealed view) error {
	if sealed.count > 0 {
		position, err := f.log.segments.findPosition(&sealed, min(sealed.sealState.Commit, sealed.last.index))
		if err != nil {
			return err
		}
		first, err := f.log.segments.readSlots(&sealed, 0, 1)
		if err != nil {
			return err
		}
		position = max(position, 1)
		rest, err := f.log.segments.readSlots(&sealed, position, sealed.count-position)
		if err != nil {
			return err
		}
		for _, replayed := range slices.Concat(first, rest) {
			f.dense.addEntry(Entry{Index: replayed.index, Term: replayed.term})
		}
		f.addRange(sealed.segment, sealed.firstIndex-1, entryID{})
	}
	f.markCommitted(f.dense.commitThrough(sealed.sealState.Commit))
	return nil
}

func (f *rangeFinder) addScannedDense(s *segment, data []byte) {
	committed := slices.Collect(f.dense.scanSegment(s, data))
	if f.dense.firstIndex != 0 {
		f.addRange(s, f.dense.firstIndex-1, entryID{})
	}
	f.markCommitted(committed)
}

// markCommitted assigns each entry to the last segment that begins at or below it, which has replaced any other.
func (f *rangeFinder) markCommitted(entries []Entry) {
	for _, entry := range entries {
		for position := range slices.Backward(f.found) {
			if listed := &f.found[position]; listed.base.index < entry.Index {
				listed.last = entryID{index: entry.Index, term: entry.Term}
				break
			}
		}
	}
}

func (f *rangeFinder) addSealedSparse(sealed view) error {
	switch {
	case sealed.count == 0:
	case !f.sparse.isAfterIndexKnown || f.sparse.afterIndex >= sealed.firstIndex:
		return newCorruptionError(sealed.path, "the index before entry %d is unknown", sealed.firstIndex)
	default:
		f.addRange(sealed.segment, f.sparse.afterIndex, sealed.last)
		f.sparse = f.log.segments.newSparseScan(sealed.last.index)
	}
	return nil
}

func (f *rangeFinder) addScannedSparse(s *segment, data []byte) {
	isFirst := true
	for afterIndex, entry := range f.sparse.scanSegment(s, data) {
		if isFirst {
			f.addRange(s, afterIndex, entryID{})
		}
		isFirst = false
		f.found[len(f.found)-1].last = entryID{index: entry.Index, term: entry.Term}
	}
}

func (f *rangeFinder) addRange(s *segment, afterIndex uint64, last entryID) {
	f.found = append(f.found, historySegment{view: view{segment: s, last: last}, base: entryID{index: afterIndex}})
}
