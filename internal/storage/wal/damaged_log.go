package wal

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsLogFile reports whether name is that of a segment or a manifest.
func IsLogFile(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment || name == manifestName || name == historyManifestName || name == historyCopyName
}

// ReadBaseIndex returns the index before the live log in directory, unless its manifest is damaged. It writes nothing.
func ReadBaseIndex(fileSystem vfs.FS, directory string) (baseIndex uint64, isKnown bool) {
	start, err := newIdleLog(Options{FS: fileSystem, Directory: directory}).manifests.readManifest()
	return start.BaseIndex, err == nil
}

// ScanDamagedLog passes visit the entries above afterIndex that the dense log in directory still shows, in ascending
// order and including the uncommitted ones. It skips the indexes whose records are lost. An entry that is not intact
// has unverified content, and the term of its predecessor. mayLackTail reports damage after the last entry.
func ScanDamagedLog(
	fileSystem vfs.FS, directory string, afterIndex uint64, visit func(entry Entry, isIntact bool) error,
) (mayLackTail bool, err error) {
	l, err := newLog(Options{FS: fileSystem, Directory: directory})
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, l.releaseResources()) }()
	sequences, start, err := l.loadDamagedManifest()
	if err != nil {
		return false, err
	}
	firstCopied, _ := slices.BinarySearch(sequences, copiedSequenceBit)
	scanner := damagedLogScanner{log: l, visit: visit, visitedIndex: afterIndex, isDamaged: map[uint64]bool{}}
	firstLive, nextSequence, isSealed := cmp.Or(start, &manifest{}).FirstSequence, uint64(0), true
	for _, sequence := range sequences[:firstCopied] {
		scanner.replay.hasMissedRecords = scanner.replay.hasMissedRecords || sequence != nextSequence
		scanner.mayLackTail = scanner.mayLackTail || sequence > max(nextSequence, firstLive)
		nextSequence = sequence + 1
		if isSealed, err = scanner.scanSegment(l.segments.newSegment(sequence, 0)); err != nil {
			return false, err
		}
	}
	err = scanner.visitEntries(scanner.replay.uncommitted)
	// A sealed segment has a successor, and a commit index has its entry.
	return scanner.mayLackTail || isSealed || scanner.commitIndex > scanner.visitedIndex, err
}

type damagedLogScanner struct {
	log    *Log
	visit  func(entry Entry, isIntact bool) error
	replay commitReplay
	// isDamaged has the indexes of the entries in replay whose records fail their checksums.
	isDamaged    map[uint64]bool
	last         entryID // of the last entry record
	visitedIndex uint64
	commitIndex  uint64
	mayLackTail  bool
}

func (d *damagedLogScanner) scanSegment(s *segment) (isSealed bool, err error) {
	sealed, err := d.log.segments.loadSealed(s)
	if isSealed = err == nil; isSealed && sealed.count > 0 && sealed.last.index <= d.visitedIndex {
		d.replay, d.last, d.mayLackTail = commitReplay{}, sealed.last, false
		return true, nil
	}
	data, err := d.log.segments.readIntactSectors(s)
	if err != nil {
		return false, err
	}
	d.mayLackTail = d.mayLackTail || len(data) < firstRecordOffset
	isInDamage := false
	for offset := int64(firstRecordOffset); offset < int64(len(data)); {
		kind, payload, isIntact := s.parseRecord(data[offset:], offset)
		if !isIntact && !isInDamage && !isSealed && checkTail(s, data, offset) == nil {
			break // the unwritten or torn end of the segment
		}
		if !isIntact {
			kind, payload = d.parseDamagedRecord(s, data[offset:], offset)
		}
		offset += getRecordBytes(int64(len(payload)))
		if isInDamage = kind == 0; isInDamage {
			d.replay.hasMissedRecords, d.mayLackTail = true, true
		}
		if kind == kindSeal {
			return true, nil
		}
		if err := d.applyRecord(kind, payload, isIntact); err != nil {
			return false, err
		}
	}
	d.replay.hasMissedRecords = true
	return isSealed, nil
}

// parseDamagedRecord returns the unverified payload of a record whose header is intact. The kind is 0 if the header
// is not, or if the record is an entry that does not follow the last one, because its index may then be wrong.
func (d *damagedLogScanner) parseDamagedRecord(s *segment, data []byte, offset int64) (recordKind, []byte) {
	kind, payloadBytes, isValid := s.parseHeader(data, offset)
	if !isValid || getRecordBytes(payloadBytes) > int64(len(data)) {
		return 0, nil
	}
	payload := data[recordHeaderBytes:][:payloadBytes]
	entry, isEntry := parseEntryPayload(payload)
	isFirstVisited := d.last.index <= d.visitedIndex && entry.Index == d.visitedIndex+1
	if kind == kindEntry && (!isEntry || (entry.Index != d.last.index+1 && !isFirstVisited)) {
		return 0, nil
	}
	return kind, payload
}

func (d *damagedLogScanner) applyRecord(kind recordKind, payload []byte, isIntact bool) error {
	if entry, ok := parseEntryPayload(payload); ok && kind == kindEntry {
		delete(d.isDamaged, entry.Index)
		if !isIntact {
			entry.Term, d.isDamaged[entry.Index] = d.last.term, true
		}
		d.replay.addEntry(entry)
		d.last, d.mayLackTail = entryID{index: entry.Index, term: entry.Term}, false
	}
	if state, ok := parseStatePayload(payload); ok && kind == kindState && isIntact {
		d.commitIndex = max(d.commitIndex, state.Commit)
		return d.visitEntries(d.replay.commitThrough(state.Commit))
	}
	return nil
}

func (d *damagedLogScanner) visitEntries(entries []Entry) error {
	for _, entry := range entries {
		if entry.Index <= d.visitedIndex {
			continue
		}
		d.visitedIndex = entry.Index
		if err := d.visit(entry, !d.isDamaged[entry.Index]); err != nil {
			return err
		}
	}
	return nil
}
