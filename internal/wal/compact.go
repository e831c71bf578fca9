package wal

import (
	"fmt"
	"math"
	"slices"

	"github.com/delvane/peerlog/internal/disk"
	"github.com/delvane/peerlog/internal/syncutil"
)

const manifestName = "manifest"

// manifest says where the log begins. Replacing it is the commit point of Compact
// and Reset; segments below FirstSequence are garbage.
type manifest struct {
	LogID, FirstSequence uint64
	BaseIndex, BaseTerm  uint64
	State                HardState // at the start of the first segment
}

func (l *Log) getManifestPath() string {
	return l.options.FS.PathJoin(l.options.Directory, manifestName)
}

func (l *Log) writeManifest(firstSequence uint64, base entryID, state HardState) error {
	block := encodeBlock(manifestMagic, manifest{l.id, firstSequence, base.index, base.term, state})
	return disk.ReplaceFile(l.options.FS, l.getManifestPath(), block)
}

// Compact drops the sealed segments whose entries are all at or below through,
// which must be committed. It ignores holds, does not block Append, and leaves
// the removal of the files to a background goroutine.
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
	if err := l.writeManifest(newest.sequence+1, newest.last, newest.sealState); err != nil {
		return l.latch(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropLocked(count, newest.last)
	return nil
}

// Reset atomically and durably empties the log, and makes (index, term) its base.
// It keeps the hard state's term and vote, and sets the commit index to index.
func (l *Log) Reset(index, term uint64) error {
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
	w, base := &l.writer, entryID{index, term}
	w.state.Commit = index
	next, err := l.takeSpare(0, min(initialSegmentBytes, l.options.SegmentBytes))
	if err == nil {
		err = l.writeManifest(next.sequence, base, w.state)
	}
	if err == nil {
		err = l.activate(view{segment: next, last: base}, firstRecordOffset)
	}
	if err != nil {
		return l.latch(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropLocked(len(l.views), base)
	l.views, l.sizeBytes, l.state = append(l.views, w.view), next.capacity, w.state
	l.cache = entryCache{limitBytes: l.cache.limitBytes}
	l.generation++
	return nil
}

func (l *Log) dropLocked(count int, base entryID) {
	for _, dropped := range l.views[:count] {
		l.obsolete = append(l.obsolete, dropped.segment)
		l.sizeBytes -= dropped.capacity
	}
	l.views, l.base = slices.Delete(l.views, 0, count), base
	syncutil.Notify(l.removeSignal)
}

// GetObsoleteBytes returns the size of the dropped segments that still occupy
// the disk. Retention by free space should count them as free.
func (l *Log) GetObsoleteBytes() (sizeBytes int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, segment := range l.obsolete {
		sizeBytes += segment.capacity
	}
	return sizeBytes
}

// runRemover removes obsolete segments until Close. The next Open finds the rest.
func (l *Log) runRemover() {
	for l.ctx.Err() == nil {
		l.mutex.RLock()
		queue := l.obsolete
		l.mutex.RUnlock()
		if len(queue) == 0 {
			select {
			case <-l.removeSignal:
			case <-l.ctx.Done():
			}
			continue
		}
		l.files.closeSegment(queue[0])
		if err := disk.RemoveInSteps(l.ctx, l.options.FS, queue[0].path); err != nil {
			l.options.Logger.Warn("obsolete log segment stays until the next start", "error", err)
		}
		l.mutex.Lock()
		l.obsolete = l.obsolete[1:]
		l.mutex.Unlock()
	}
}
