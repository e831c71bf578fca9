package outbox

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// An export bypasses the cluster's marks, so it must say which pending writes may have applied. The sent file names the
// last write that was ever uploaded. An upload beyond it first deletes that file, which needs no free space. A start
// that finds none takes every pending write for uploaded.

// sentState has its own mutex, which follows Store.mutex, so that the syncs before an upload delay no append.
type sentState struct {
	mutex syncutil.Mutex
	// last is at or after the last write that was uploaded.
	last queued.Position
	// isSaved means that the sent file has last, and mayExist that there may be such a file.
	isSaved, mayExist bool
	// isExportDeleted means that no export has existed since an upload of this process.
	isExportDeleted bool
}

func (s *Store) loadSentPosition(exists bool) error {
	s.sent.last, s.sent.mayExist = s.getLastPositionLocked(), exists
	if !exists {
		return nil
	}
	content, err := s.readFileLocked(sentName)
	if encoded, isIntact := wire.StripChecksum(content); isIntact {
		decoder := wire.NewDecoder(encoded)
		s.sent.last = queued.Position{EpochNumber: decoder.ReadUint(), Sequence: decoder.ReadUint()}
		s.sent.isSaved = true
		return decoder.Finish()
	}
	return err
}

// saveSentPositionLocked ignores an error, after which an export only marks more writes than it must.
func (s *Store) saveSentPositionLocked() {
	s.sent.mutex.Lock()
	defer s.sent.mutex.Unlock()
	// Version 3 would upload without deleting the file.
	if s.sent.isSaved || s.directory == nil || s.Err() != nil || s.raiseFormatVersion() != nil {
		return
	}
	encoded := wire.AppendChecksum(wire.AppendUint(wire.AppendUint(nil, s.sent.last.EpochNumber), s.sent.last.Sequence), 0)
	s.sent.mayExist = true
	s.sent.isSaved = disk.ReplaceFile(s.options.FS, s.getPath(sentName), encoded) == nil
}

// recordUpload precedes each upload, whose last write is at last. It also deletes the export of an earlier removal.
func (s *Store) recordUpload(last queued.Position) error {
	s.sent.mutex.Lock()
	defer s.sent.mutex.Unlock()
	if !s.sent.isExportDeleted {
		if err := s.deleteFile(s.options.ExportPath); err != nil {
			return err
		}
		s.sent.isExportDeleted = true
	}
	if last.Compare(s.sent.last) <= 0 {
		return nil
	}
	if s.sent.isSaved = false; s.sent.mayExist {
		if err := s.deleteFile(s.getPath(sentName)); err != nil {
			return err
		}
	}
	s.sent.last, s.sent.mayExist = last, false
	return nil
}

// deleteFile is durable, and does nothing if path is empty.
func (s *Store) deleteFile(path string) error {
	if path == "" {
		return nil
	}
	if err := s.options.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDirectory(s.options.FS, s.options.FS.PathDir(path))
}

// Export replaces the file at path by one line of JSON for each rejected and each pending write. It keeps those,
// deletes the retained ones, and returns the number of lines. Without any, it deletes that file. No upload may run.
func (s *Store) Export(path string) (writeCount uint64, err error) {
	_ = s.freeRetained(s.options.LimitBytes) // they are of no use to a removed leaf
	status, _ := s.GetStatus()
	if writeCount = status.PendingCount + status.RejectedCount; writeCount == 0 {
		return 0, s.deleteFile(path)
	}
	return writeCount, disk.ReplaceFileWith(s.options.FS, path, func(file vfs.File) error {
		buffered := bufio.NewWriter(file)
		encoder := json.NewEncoder(buffered)
		encoder.SetEscapeHTML(false)
		err := s.VisitWrites(func(entry *queued.Entry) error {
			document := entry.NewDocument()
			if !entry.IsRejected() && (document.Txn == nil || entry.GetPosition(0).Compare(s.sent.last) <= 0) {
				document.State, document.Error = "unknown", "the write may have been uploaded, and may have applied"
			}
			return encoder.Encode(document)
		})
		return cmp.Or(err, buffered.Flush())
	})
}
