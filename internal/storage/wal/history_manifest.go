package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// The history manifest lists the history segments. Replacing it is the commit point of each change of the
// history, and a segment below the live log that it does not list is garbage. Integers are varints.
//
//	manifest: magic (8 bytes) | version | log ID | filter | has start (1 byte) | start index | start term
//	          | count | segment... | [count | unreadable segment...] | checksum of all before it (4 bytes)
//	segment:  sequence | base index | base term | last index | is events only (1 byte)
const (
	historyManifestName = "history"
	// historyCopyName has the same content, so that one bad sector does not cost the whole history.
	historyCopyName      = "history-copy"
	historyMagic         = "PLOGHIST"
	historyFormatVersion = 1
	// formerFormatVersion has the same layout. Earlier releases refuse it, because they would delete a former log.
	formerFormatVersion = 2
	minListedBytes      = 5
)

func (ms *manifestStore) getHistoryManifestPath() string {
	return ms.options.FS.PathJoin(ms.options.Directory, historyManifestName)
}

func (ms *manifestStore) getHistoryCopyPath() string {
	return ms.options.FS.PathJoin(ms.options.Directory, historyCopyName)
}

func (ms *manifestStore) writeHistoryManifest(written history) error {
	return ms.writeHistoryFiles(written, historyFormatVersion)
}

func (ms *manifestStore) writeFormerManifest(written history) error {
	if len(written.listAllSegments()) == 0 { // no reset would replace this file
		return ms.writeHistoryManifest(written)
	}
	return ms.writeHistoryFiles(written, formerFormatVersion)
}

func (ms *manifestStore) writeHistoryFiles(written history, formatVersion uint64) error {
	buffer := wire.AppendUint([]byte(historyMagic), formatVersion)
	buffer = wire.AppendUint(buffer, ms.id)
	buffer = wire.AppendBytes(buffer, written.filter)
	buffer = wire.AppendBool(buffer, written.hasStart)
	buffer = wire.AppendUint(buffer, written.start.index)
	buffer = wire.AppendUint(buffer, written.start.term)
	buffer = appendHistorySegments(buffer, written.segments)
	if len(written.unreadable) > 0 {
		buffer = appendHistorySegments(buffer, written.unreadable)
	}
	buffer = wire.AppendChecksum(buffer, 0)
	if err := disk.ReplaceFile(ms.options.FS, ms.getHistoryCopyPath(), buffer); err != nil {
		return err
	}
	return disk.ReplaceFile(ms.options.FS, ms.getHistoryManifestPath(), buffer)
}

func appendHistorySegments(buffer []byte, segments []historySegment) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(segments)))
	for _, listed := range segments {
		for _, field := range [...]uint64{listed.sequence, listed.base.index, listed.base.term, listed.last.index} {
			buffer = wire.AppendUint(buffer, field)
		}
		buffer = wire.AppendBool(buffer, listed.isEventsOnly)
	}
	return buffer
}

func (ms *manifestStore) decodeHistorySegments(decoder *wire.Decoder) (segments []historySegment) {
	for range decoder.ReadCount(minListedBytes) {
		listed := historySegment{view: view{segment: ms.segments.newSegment(decoder.ReadUint(), 0)}}
		listed.base = entryID{index: decoder.ReadUint(), term: decoder.ReadUint()}
		listed.last.index = decoder.ReadUint()
		listed.isEventsOnly = decoder.ReadBool()
		segments = append(segments, listed)
	}
	return segments
}

// decodeHistoryManifest returns a history whose views have only their segment and last index.
func (ms *manifestStore) decodeHistoryManifest(path string, data []byte) (history, error) {
	content, hasChecksum := wire.StripChecksum(data)
	content, hasMagic := bytes.CutPrefix(content, []byte(historyMagic))
	if !hasChecksum || !hasMagic {
		return history{}, newCorruptionError(path, "invalid checksum or magic")
	}
	decoder := wire.NewDecoder(content)
	if version := decoder.ReadUint(); version != historyFormatVersion && version != formerFormatVersion {
		return history{}, fmt.Errorf("%s has format version %d, and this program reads versions %d and %d",
			path, version, historyFormatVersion, formerFormatVersion)
	}
	if logID := decoder.ReadUint(); logID != ms.id {
		decoder.Failf("log ID is %x, expected %x", logID, ms.id)
	}
	decoded := history{filter: decoder.ReadBytes(), hasStart: decoder.ReadBool()}
	decoded.start = entryID{index: decoder.ReadUint(), term: decoder.ReadUint()}
	previousIndex := decoded.start.index
	decoded.segments = ms.decodeHistorySegments(decoder)
	for _, listed := range decoded.segments {
		if !decoded.hasStart || listed.base.index < previousIndex || listed.last.index <= listed.base.index {
			decoder.Failf("indexes after %d through %d cannot follow %d", listed.base.index, listed.last.index, previousIndex)
		}
		previousIndex = listed.last.index
	}
	if decoder.Len() > 0 {
		decoded.unreadable = ms.decodeHistorySegments(decoder)
	}
	if err := decoder.Finish(); err != nil {
		return history{}, newCorruptionError(path, "%v", err)
	}
	return decoded, nil
}

func (ms *manifestStore) readHistoryFile(path string) (loaded history, data []byte, err error) {
	err = ms.segments.retryHistoryRead(func() (err error) {
		data, err = disk.ReadFile(ms.options.FS, path)
		return err
	})
	if err == nil {
		loaded, err = ms.decodeHistoryManifest(path, data)
	}
	return loaded, data, err
}

// readHistoryManifest replaces a missing, damaged or unreadable manifest by its copy. It returns fs.ErrNotExist or
// ErrCorrupt only if no later attempt can succeed, because the caller then deletes every segment.
func (ms *manifestStore) readHistoryManifest() (history, error) {
	isLost := func(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }
	path := ms.getHistoryManifestPath()
	loaded, _, err := ms.readHistoryFile(path)
	if !isLost(err) && !errors.Is(err, errUnreadableSector) {
		return loaded, err
	}
	loaded, data, copyErr := ms.readHistoryFile(ms.getHistoryCopyPath())
	switch {
	case copyErr == nil:
		ms.options.Logger.Warn("replacing the history manifest by its copy", "error", err)
		_ = disk.ReplaceFile(ms.options.FS, path, data) // after a failure, the next start reads the copy again
		return loaded, nil
	case isLost(err) && isLost(copyErr):
		return history{}, err
	default: // no cause is wrapped, because the live log is intact
		return history{}, fmt.Errorf("%s; %s; if that persists, delete %s and %s to continue without the history",
			err.Error(), copyErr.Error(), path, ms.getHistoryCopyPath())
	}
}

// load sets k.current or k.former, without the segments that are still live.
// A damaged or missing one is unreadable.
func (k *historyKeeper) load(firstSequence uint64) error {
	loaded, err := k.manifests.readHistoryManifest()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, ErrCorrupt):
		k.options.Logger.Warn("dropping the history because its manifest is damaged", "error", err)
		return nil
	case err != nil:
		return err
	}
	for _, listed := range loaded.listAllSegments() {
		k.reserveSequence(listed.sequence) // a new file must not take the name of a missing one
	}
	isFormer := k.isFormerLog(loaded, firstSequence)
	// A reset lists the live segments before it moves the base, and may have stopped in between.
	loaded.segments = slices.DeleteFunc(loaded.segments, func(listed historySegment) bool {
		return listed.last.index > k.base.index && !isFormer
	})
	for _, listed := range loaded.unreadable {
		listed.capacity = k.segments.measureFile(listed.segment)
	}
	var group errgroup.Group
	var unreadableMutex sync.Mutex
	group.SetLimit(summaryReadConcurrency)
	for position := range loaded.segments {
		group.Go(func() error {
			listed := &loaded.segments[position]
			err := k.segments.retryHistoryRead(func() error { return k.segments.loadHistorySegment(listed) })
			if errors.Is(err, errUnreadableSector) || errors.Is(err, ErrCorrupt) {
				k.reportUnreadable(listed.segment, err)
				listed.capacity = k.segments.measureFile(listed.segment)
				unreadableMutex.Lock()
				defer unreadableMutex.Unlock()
				loaded.unreadable = append(loaded.unreadable, *listed)
				listed.segment = nil
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	loaded.segments = slices.DeleteFunc(loaded.segments, func(listed historySegment) bool { return listed.segment == nil })
	if isFormer {
		k.former = loaded
	} else {
		k.current = loaded.removeEmptyStart(k.base)
	}
	return err
}

// loadHistorySegment completes the view of listed from its file, which may go on with uncommitted entries.
func (st *segmentStore) loadHistorySegment(listed *historySegment) error {
	sealed, err := st.loadSealed(listed.segment)
	if err != nil {
		return err
	}
	views := []view{sealed}
	err = st.truncateViews(views, listed.base, listed.last.index+1)
	st.files.closeSegment(listed.segment)
	if err != nil {
		return err
	}
	if views[0].count == 0 || views[0].firstIndex <= listed.base.index || views[0].last.index != listed.last.index {
		return newCorruptionError(listed.path, "file has indexes %d to %d, but is listed after %d through %d",
			views[0].firstIndex, views[0].last.index, listed.base.index, listed.last.index)
	}
	listed.view = views[0]
	return nil
}

// renameHistorySegments gives the former live segments of listed their history names, so that they survive a rollback
// to protocol version 1. The manifest must no longer name them. Both names are read, so a failure is not fatal.
func (ms *manifestStore) renameHistorySegments(listed history) {
	var failure error
	hasRenamed := false
	for _, retained := range listed.listAllSegments() {
		if _, err := ms.options.FS.Stat(retained.path); err == nil && retained.path != retained.historyPath {
			hasRenamed, failure = true, cmp.Or(failure, ms.options.FS.Rename(retained.path, retained.historyPath))
		}
	}
	if hasRenamed {
		failure = cmp.Or(failure, disk.SyncDirectory(ms.options.FS, ms.options.Directory))
	}
	if failure != nil {
		ms.options.Logger.Warn("a rollback before the next start would delete history segments", "error", failure)
	}
}

// discardUnlisted schedules the removal of the files with these sequences that the history does not list.
func (k *historyKeeper) discardUnlisted(sequences []uint64) {
	isListed := make(map[uint64]bool, len(k.current.segments))
	for _, listed := range slices.Concat(k.current.listAllSegments(), k.former.listAllSegments()) {
		isListed[listed.sequence] = true
	}
	for _, sequence := range sequences {
		if isListed[sequence] {
			continue
		}
		k.reserveSequence(sequence)
		obsolete := k.segments.newSegment(sequence, 0)
		obsolete.capacity = k.segments.measureFile(obsolete)
		k.remover.obsolete = append(k.remover.obsolete, obsolete)
	}
}

// measureFile returns the size of the file of s, or 0 if it has none.
func (st *segmentStore) measureFile(s *segment) int64 {
	for _, path := range []string{s.path, s.historyPath} {
		if info, err := st.options.FS.Stat(path); err == nil {
			return info.Size()
		}
	}
	return 0
}

// reserveSequence keeps new copied segments from taking sequence. Only Open calls it.
func (k *historyKeeper) reserveSequence(sequence uint64) {
	if sequence&copiedSequenceBit != 0 {
		k.copiedCount.Store(max(k.copiedCount.Load(), sequence&^copiedSequenceBit))
	}
}
