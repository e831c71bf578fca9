package wal

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/delvane/peerlog/internal/storage/disk"
)

const manifestName = "manifest"

// manifest says where the log begins. Replacing it is the commit point of Compact
// and Reset; segments below FirstSequence are garbage.
type manifest struct {
	LogID, FirstSequence uint64
	BaseIndex, BaseTerm  uint64
	State                HardState // at the start of the first segment
}

// manifestStore reads and writes the manifests of the live log and of the history.
type manifestStore struct {
	*logConfig
	segments *segmentStore
}

func (ms *manifestStore) getManifestPath() string {
	return ms.options.FS.PathJoin(ms.options.Directory, manifestName)
}

func (ms *manifestStore) writeManifest(firstSequence uint64, base entryID, state HardState) error {
	block := encodeBlock(manifestMagic, manifest{ms.id, firstSequence, base.index, base.term, state})
	return disk.ReplaceFile(ms.options.FS, ms.getManifestPath(), block)
}

// Compact drops the sealed segments whose entries are all at or below through,
// which must be committed. It ignores holds, does not block Append, and leaves
// the removal of the files to a background goroutine. The history is older than
// those segments, so it goes first.
func (l *Log) Compact(through uint64) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	var newest view
	count := 0
	l.mutex.RLock()
	for ; count < len(l.views)-1 && l.views[count].last.index <= through; count++ {
		newest = l.views[count]
	}
	l.mutex.RUnlock()
	if count == 0 {
		return nil
	}
	if l.history.current.hasStart {
		if err := l.history.shrink(history{filter: l.history.current.filter}); err != nil {
			return err
		}
	}
	if err := l.manifests.writeManifest(newest.sequence+1, newest.last, newest.sealState); err != nil {
		return l.latch(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.compactionCount++
	l.dropLocked(count, newest.last, nil)
	return nil
}

// Reset atomically and durably empties the log, and makes (index, term) its base.
// It keeps the hard state's term and vote, and sets the commit index to index.
// It drops the history.
func (l *Log) Reset(index, term uint64) error { return l.ResetKeepingHistory(index, term, nil) }

// ResetKeepingHistory is Reset for a log whose later entries have filter. If that is the filter of the last
// SetHistoryFilter, the history stays and gains the committed entries through index. With another filter,
// everything that the log held becomes a gap. The same holds for a former log. It is idempotent.
func (l *Log) ResetKeepingHistory(index, term uint64, filter []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	if index == math.MaxUint64 {
		return fmt.Errorf("reset log: index %d has no successor", index)
	}
	retained, err := l.prepareHistoryForReset(index, filter)
	if err != nil {
		return l.latch(err)
	}
	w, base := &l.writer, entryID{index, term}
	w.state.Commit = index
	next, err := l.takeSpare(0, min(initialSegmentBytes, l.options.SegmentBytes))
	if disk.IsFull(err) { // retention can free the old segments only after the reset
		next, err = l.takeSpare(0, max(minSegmentBytes, firstRecordOffset+sealReserveBytes))
	}
	if err == nil {
		err = l.manifests.writeManifest(next.sequence, base, w.state)
	}
	if err == nil {
		err = l.activate(view{segment: next, last: base}, firstRecordOffset)
	}
	if err != nil {
		return l.latch(err)
	}
	l.syncedCommit.Store(index)
	l.manifests.renameHistorySegments(retained)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropLocked(len(l.views), base, retained.getSegmentSet())
	l.remover.discardOmittedLocked(l.history.former, retained)
	l.history.former, l.history.formerLast = history{}, Entry{}
	l.history.publishLocked(retained)
	l.views, l.sizeBytes, l.state = append(l.views, w.view), next.capacity, w.state
	l.cache = entryCache{limitBytes: l.cache.limitBytes}
	l.generation++
	return nil
}

// prepareHistoryForReset durably lists the history that a reset to index will leave, and returns it.
func (l *Log) prepareHistoryForReset(index uint64, filter []byte) (retained history, err error) {
	switch {
	case l.history.former.hasStart:
		if retained, err = l.history.retainFormerLog(index, filter); err != nil {
			return history{}, err
		}
	case len(filter) == 0 && len(l.history.current.filter) == 0 && !l.history.current.hasStart:
		return history{}, nil
	case len(filter) > 0 && bytes.Equal(filter, l.history.current.filter):
		if retained, err = l.retainCommitted(index); err != nil {
			return history{}, err
		}
	case len(filter) > 0:
		// The live entries have another filter until the reset commits, so the manifest must not name
		// the new one yet: the repetition after a crash would keep them.
		retained = l.retainStart(index)
	}
	return retained, l.manifests.writeHistoryManifest(retained)
}

// dropLocked removes the oldest count segments from the live log, and discards those that are not in retained.
func (l *Log) dropLocked(count int, base entryID, retained map[*segment]bool) {
	for _, dropped := range l.views[:count] {
		if !retained[dropped.segment] {
			l.remover.discardLocked(dropped.segment)
		}
		l.sizeBytes -= dropped.capacity
	}
	l.views, l.base = slices.Delete(l.views, 0, count), base
}

// GetObsoleteBytes returns the size of the dropped segments that still occupy
// the disk. Retention by free space should count them as free.
func (l *Log) GetObsoleteBytes() (sizeBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, segment := range l.remover.obsolete {
		sizeBytes += segment.capacity
	}
	return sizeBytes
}
