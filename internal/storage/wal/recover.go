package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// summaryReadConcurrency hides the latency of thousands of cold reads.
const summaryReadConcurrency = 16

// load recovers the log. It reads two sectors of each sealed segment and scans
// at most the last two files. It writes nothing until all of that has verified.
func (l *Log) load() error {
	fileSystem, directory := l.options.FS, l.options.Directory
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	// The previous process may have died between a rename and this sync.
	if err := disk.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	sequences, temporaryNames, err := l.segments.listFiles()
	if err != nil {
		return err
	}
	firstCopied, _ := slices.BinarySearch(sequences, copiedSequenceBit)
	sequences, copiedSequences := sequences[:firstCopied], sequences[firstCopied:]
	start, err := l.manifests.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		start, err = l.initialize(sequences)
		sequences = []uint64{start.FirstSequence}
	}
	if err != nil {
		return err
	}
	l.id, l.base, l.state = start.LogID, entryID{start.BaseIndex, start.BaseTerm}, start.State
	obsoleteCount, _ := slices.BinarySearch(sequences, start.FirstSequence)
	if err := l.history.load(start.FirstSequence); err != nil {
		return err
	}
	l.history.discardUnlisted(slices.Concat(sequences[:obsoleteCount], copiedSequences))
	// A gap in the sequences shows as a missing file.
	if err := l.loadSegments(start.FirstSequence, max(len(sequences)-obsoleteCount, 1)); err != nil {
		return err
	}
	l.manifests.renameHistorySegments(l.history.current) // a reset may have stopped before it
	l.manifests.renameHistorySegments(l.history.former)
	for _, name := range temporaryNames {
		if err := disk.RemoveInSteps(l.ctx, fileSystem, fileSystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (st *segmentStore) listFiles() (sequences []uint64, temporaryNames []string, err error) {
	names, err := st.options.FS.List(st.options.Directory)
	for _, name := range names {
		name, isTemporary := strings.CutSuffix(name, disk.TemporarySuffix)
		sequence, isSegment := parseSegmentName(name)
		if isTemporary && (isSegment || name == manifestName || name == historyManifestName || name == historyCopyName) {
			temporaryNames = append(temporaryNames, name+disk.TemporarySuffix)
		} else if isSegment {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return slices.Compact(sequences), temporaryNames, err
}

func (ms *manifestStore) readManifest() (start manifest, err error) {
	data, err := disk.ReadFile(ms.options.FS, ms.getManifestPath())
	if err == nil {
		err = decodeBlock(ms.getManifestPath(), manifestMagic, data, &start)
	}
	return start, err
}

// initialize creates the first segment and then the manifest. An interrupted
// attempt leaves at most that segment, with no record.
func (l *Log) initialize(sequences []uint64) (manifest, error) {
	l.id = rand.Uint64()
	first := l.segments.newSegment(1, min(initialSegmentBytes, l.options.SegmentBytes))
	if len(sequences) > 0 {
		missingError := newCorruptionError(l.manifests.getManifestPath(), "file is missing, but %d segments exist",
			len(sequences))
		if !slices.Equal(sequences, []uint64{first.sequence}) {
			return manifest{}, missingError
		}
		if prefix, _, err := l.segments.readPrefix(first); err != nil {
			return manifest{}, err
		} else if !isZero(prefix[firstRecordOffset:]) {
			return manifest{}, missingError
		}
	}
	if err := l.segments.createSegment(first, nil); err != nil {
		return manifest{}, err
	}
	start := manifest{LogID: l.id, FirstSequence: first.sequence}
	return start, l.manifests.writeManifest(first.sequence, entryID{}, HardState{})
}

// readPrefix reads the header, the summary and the first record's header.
func (st *segmentStore) readPrefix(s *segment) (prefix []byte, fileBytes int64, err error) {
	file, err := openSegmentFile(st.options.FS, s)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	prefix = make([]byte, firstRecordOffset+recordHeaderBytes)
	return prefix, info.Size(), s.readAt(file, prefix, 0)
}

// verifyHeader sets s.capacity and returns the prefix of the file.
func (st *segmentStore) verifyHeader(s *segment) ([]byte, error) {
	prefix, fileBytes, err := st.readPrefix(s)
	if err != nil {
		return nil, err
	}
	var header segmentHeader
	if err := decodeBlock(s.path, headerMagic, prefix, &header); err != nil {
		return nil, err
	}
	if actual := (segmentHeader{st.id, s.sequence, fileBytes}); header != actual || fileBytes > maxSegmentBytes {
		return nil, newCorruptionError(s.path, "header has %+v, but the manifest and the file have %+v", header, actual)
	}
	s.capacity = fileBytes
	return prefix, nil
}

func (st *segmentStore) loadSealed(s *segment) (view, error) {
	prefix, err := st.verifyHeader(s)
	if err != nil {
		return view{}, err
	}
	var summary segmentSummary
	if err := decodeBlock(s.path, summaryMagic, prefix[summaryOffset:], &summary); err != nil {
		return view{}, err
	}
	if summary.LogID != st.id || summary.Sequence != s.sequence || summary.SlotsOffset < firstRecordOffset ||
		summary.SlotsOffset > s.capacity || summary.SlotCount < 0 || summary.SlotCount > (s.capacity-summary.SlotsOffset)/slotBytes {
		return view{}, newCorruptionError(s.path, "invalid summary %+v", summary)
	}
	return view{
		segment: s, count: int(summary.SlotCount), firstIndex: summary.FirstIndex, last: entryID{summary.LastIndex, summary.LastTerm},
		commonTerm: summary.CommonTerm, slotsOffset: summary.SlotsOffset, sealState: summary.State,
	}, nil
}

func (l *Log) loadSegments(firstSequence uint64, fileCount int) error {
	// A record in the last file proves that every other seal is durable. Without
	// one, the last file may be a spare, and its predecessor the active segment.
	lastFile := l.segments.newSegment(firstSequence+uint64(fileCount-1), 0)
	prefix, err := l.segments.verifyHeader(lastFile)
	if err != nil {
		return err
	}
	sealedCount := fileCount - 1
	if isZero(prefix[firstRecordOffset:]) && sealedCount > 0 {
		sealedCount--
	}
	sealed := make([]view, sealedCount)
	var group errgroup.Group
	group.SetLimit(summaryReadConcurrency)
	for position := range sealed {
		group.Go(func() (err error) {
			sealed[position], err = l.segments.loadSealed(l.segments.newSegment(firstSequence+uint64(position), 0))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, v := range sealed {
		if err := l.addRecoveredView(v); err != nil {
			return err
		}
		l.state = v.sealState
	}
	var scans []*scan
	for sequence := firstSequence + uint64(sealedCount); ; sequence++ { // a seal without a successor is a missing file
		result, err := l.scanSegment(l.segments.newSegment(sequence, 0))
		if err == nil {
			err = l.addRecoveredView(result.view)
		}
		if err != nil {
			return err
		}
		if scans = append(scans, result); result.slotsOffset == 0 {
			return l.resume(scans, lastFile)
		}
	}
}

// addRecoveredView appends v, whose first entry may replace a suffix.
func (l *Log) addRecoveredView(v view) error {
	last := l.base
	if len(l.views) > 0 {
		last = l.getActiveLocked().last
	}
	switch {
	case v.count == 0:
		v.last = last
	case v.firstIndex <= l.base.index || v.last.index < v.firstIndex:
		return newCorruptionError(v.path, "indexes %d to %d cannot follow the base index %d", v.firstIndex, v.last.index, l.base.index)
	case !l.options.Sparse && (v.firstIndex > last.index+1 || !v.isDense()):
		// Every checksum is valid, so the data is intact and must not be discarded.
		return fmt.Errorf("%s skips indexes after %d, but Sparse is not set", v.path, last.index)
	case v.firstIndex <= last.index:
		if err := l.segments.truncateViews(l.views, l.base, v.firstIndex); err != nil {
			return err
		}
	}
	l.views = append(l.views, v)
	l.sizeBytes += v.capacity
	return nil
}

// resume makes the scanned segments durable and starts the writer.
func (l *Log) resume(scans []*scan, lastFile *segment) error {
	// lastFile is a spare or one of scans. No other segment is ever written again.
	for _, result := range scans {
		if err := disk.BreakHardLinks(l.options.FS, result.path); err != nil {
			return err
		}
		if err := l.segments.repair(result); err != nil {
			return fmt.Errorf("recover %s: %w", result.path, err)
		}
	}
	active, w := scans[len(scans)-1], &l.writer
	if err := l.activate(*l.getActiveLocked(), active.endOffset); err != nil {
		return err
	}
	l.state.Commit = max(l.state.Commit, l.base.index) // Compact may outrun the commit index's sync
	w.state = l.state
	l.syncedCommit.Store(l.state.Commit) // repair has synced each scanned record
	if lastFile.sequence > active.sequence {
		if err := l.adoptSpare(lastFile); err != nil {
			return err
		}
	}
	if active.hasUnconfirmedRecords {
		w.endRecord(w.beginRecord(), kindSync)
	}
	return l.writeBuffer()
}

// adoptSpare removes a spare that has another hard link, because a copy would need space before the log can open.
func (l *Log) adoptSpare(file *segment) error {
	info, err := l.options.FS.Stat(file.path)
	if err != nil {
		return err
	}
	if disk.HasOtherLinks(info) {
		return errors.Join(l.options.FS.Remove(file.path), disk.SyncDirectory(l.options.FS, l.options.Directory))
	}
	l.writer.spare = &spare{segment: file, stopZeroFill: func() {}, done: make(chan struct{})}
	close(l.writer.spare.done)
	return nil
}
