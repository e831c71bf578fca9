package faultfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// Each file that is open for writing or has unsynced data has a hard link
// N.link and an undo log N.undo:
//
//	undo log: used length (8 bytes) | (undoHeader | old content)...
//
// A record is written, then counted in the used length, and only then is the file
// modified, so a kill between any two system calls leaves a usable log.
const (
	linkSuffix  = ".link"
	undoSuffix  = ".undo"
	lengthBytes = 8
	sectorBytes = 512
)

type undoHeader struct {
	Offset, Length int64
	FileBytes      int64 // before the change
	ContentBytes   int64 // the rest of the old content is zeros
	IsTruncation   bool
	IsLost         bool // by a failed sync, so every power loss undoes it
}

type undoRecord struct {
	undoHeader
	content []byte
}

// slice returns the part of r in [start, end).
func (r undoRecord) slice(start, end int64) undoRecord {
	size := int64(len(r.content))
	r.content = r.content[min(start-r.Offset, size):min(end-r.Offset, size)]
	r.Offset, r.Length, r.ContentBytes = start, end-start, int64(len(r.content))
	return r
}

// splitBySector yields the parts of r with their sector numbers.
func (r undoRecord) splitBySector(yield func(sector int64, part undoRecord) bool) {
	for start, end := r.Offset, r.Offset+r.Length; start < end; {
		next := min((start/sectorBytes+1)*sectorBytes, end)
		if !yield(start/sectorBytes, r.slice(start, next)) {
			return
		}
		start = next
	}
}

func readUndoLog(fileSystem vfs.FS, path string) ([]undoRecord, error) {
	data, err := disk.ReadFile(fileSystem, path)
	if err != nil || len(data) < lengthBytes {
		return nil, err
	}
	var records []undoRecord
	for data = data[lengthBytes:][:binary.LittleEndian.Uint64(data)]; len(data) > 0; {
		var record undoRecord
		size, err := binary.Decode(data, binary.LittleEndian, &record.undoHeader)
		if err != nil {
			return nil, err
		}
		record.content, data = data[size:][:record.ContentBytes], data[int64(size)+record.ContentBytes:]
		records = append(records, record)
	}
	return records, nil
}

// inode tracks the unsynced data of one file under all its names.
type inode struct {
	fileSystem vfs.FS
	basePath   string

	mutex          sync.Mutex
	referenceCount int // names, backups included
	openCount      int
	hasFiles       bool
	undoLog        vfs.File // open while the file is
	usedBytes      int64
	isDirty        bool // written since the last sync, failed or not
	hasLostData    bool
}

func (n *inode) open(path string) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.hasFiles {
		if err := n.fileSystem.Link(path, n.basePath+linkSuffix); err != nil {
			return err
		}
		n.hasFiles = true
	}
	if n.undoLog == nil {
		if n.undoLog, err = n.fileSystem.OpenReadWrite(n.basePath+undoSuffix, vfs.WriteCategoryUnspecified); err != nil {
			n.undoLog = nil
			return err
		}
	}
	n.openCount++
	return nil
}

func (n *inode) close(isPoweredOff bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.openCount--; n.openCount == 0 {
		n.closeUndoLogLocked()
		if !isPoweredOff { // otherwise the files may belong to the next FS
			n.removeUnusedFilesLocked()
		}
	}
}

func (n *inode) closeUndoLog() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closeUndoLogLocked()
}

func (n *inode) closeUndoLogLocked() {
	if n.undoLog != nil {
		n.undoLog.Close()
		n.undoLog = nil
	}
}

func (n *inode) addReference() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.referenceCount++
}

func (n *inode) dropReference() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.referenceCount--
	n.removeUnusedFilesLocked()
}

// removeUnusedFilesLocked ignores errors, because leftovers only take space.
func (n *inode) removeUnusedFilesLocked() {
	if n.hasFiles && n.openCount == 0 && (n.usedBytes == 0 || n.referenceCount == 0) {
		_ = n.fileSystem.Remove(n.basePath + undoSuffix)
		_ = n.fileSystem.Remove(n.basePath + linkSuffix)
		n.hasFiles = false
	}
}

func (n *inode) recordWriteLocked(target vfs.File, offset, length int64, isTruncation bool) error {
	info, err := target.Stat()
	if err != nil {
		return err
	}
	content := make([]byte, max(min(length, info.Size()-offset), 0))
	if _, err := target.ReadAt(content, offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.Count(content, []byte{0}) == len(content) {
		content = nil
	}
	n.isDirty = true
	return n.writeRecordsLocked(n.usedBytes, undoRecord{undoHeader{offset, length, info.Size(), int64(len(content)), isTruncation, false}, content})
}

// writeRecordsLocked replaces the undo log from offset on.
func (n *inode) writeRecordsLocked(offset int64, records ...undoRecord) error {
	if offset < n.usedBytes {
		if err := n.setUsedBytesLocked(offset); err != nil {
			return err
		}
	}
	if len(records) == 0 {
		return nil
	}
	var data []byte
	for _, record := range records {
		data, _ = binary.Append(data, binary.LittleEndian, record.undoHeader) // a fixed-size struct cannot fail
		data = append(data, record.content...)
	}
	if _, err := n.undoLog.WriteAt(data, lengthBytes+offset); err != nil {
		return err
	}
	return n.setUsedBytesLocked(offset + int64(len(data)))
}

func (n *inode) setUsedBytesLocked(usedBytes int64) error {
	n.usedBytes = usedBytes
	_, err := n.undoLog.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(usedBytes)), 0)
	return err
}

// completeSyncLocked keeps only the lost sectors that were not written again.
func (n *inode) completeSyncLocked() error {
	var remaining []undoRecord
	if n.hasLostData {
		records, err := readUndoLog(n.fileSystem, n.basePath+undoSuffix)
		if err != nil {
			return err
		}
		isRewritten := map[int64]bool{}
		for _, record := range records {
			for sector := range record.splitBySector {
				isRewritten[sector] = isRewritten[sector] || !record.IsLost
			}
		}
		for _, record := range records {
			for sector, part := range record.splitBySector {
				if !isRewritten[sector] {
					remaining = append(remaining, part)
				}
			}
		}
	}
	n.isDirty, n.hasLostData = false, len(remaining) > 0
	return n.writeRecordsLocked(0, remaining...)
}

// failSyncLocked loses the unsynced data. The file keeps its size.
func (n *inode) failSyncLocked(target vfs.File, isCached bool) error {
	records, err := readUndoLog(n.fileSystem, n.basePath+undoSuffix)
	if err != nil {
		return err
	}
	for index := range records {
		records[index].IsLost = true
	}
	if !isCached {
		if err := restoreSectors(target, records, func(int64) int { return 0 }); err != nil {
			return err
		}
		records = nil
	}
	n.isDirty, n.hasLostData = false, isCached
	return n.writeRecordsLocked(0, records...)
}
