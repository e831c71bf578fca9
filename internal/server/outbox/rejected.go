package outbox

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func (s *Store) addRejectedLocked(position queued.Position, fileBytes int64) {
	s.rejected[position] = max(fileBytes, blockBytes)
	s.usedBytes += s.rejected[position]
}

// ReadRejected returns the rejected write at position. Its error has protocol.CodeKeyNotFound if there is none.
func (s *Store) ReadRejected(position queued.Position) (queued.Entry, error) {
	content, err := disk.ReadFile(s.options.FS, s.getPath(makeFileName(position, rejectedSuffix)))
	if errors.Is(err, fs.ErrNotExist) {
		return queued.Entry{}, newNotRejectedError(position)
	}
	if err != nil {
		return queued.Entry{}, fmt.Errorf("read the rejected write %s: %w", position, err)
	}
	if entry, recordBytes := decodeRecord(content, 0); recordBytes > 0 {
		return entry, nil
	}
	return newDamagedEntry(position), nil
}

func newNotRejectedError(position queued.Position) error {
	return protocol.Errorf(protocol.CodeKeyNotFound, "the outbox has no rejected write with ID %s", position)
}

// Dismiss durably deletes the rejected write at position.
func (s *Store) Dismiss(position queued.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fileBytes, isFound := s.rejected[position]
	if !isFound {
		return newNotRejectedError(position)
	}
	// Without the progress, a restart would upload the write again and bring its rejection back. That is better than a
	// full disk from which nothing can be dismissed.
	if err := s.saveProgressLocked(); err != nil && !disk.IsFull(err) {
		return err
	}
	if err := s.options.FS.Remove(s.getPath(makeFileName(position, rejectedSuffix))); err != nil {
		return err
	}
	delete(s.rejected, position)
	s.usedBytes -= fileBytes
	s.publishStatusLocked()
	return disk.SyncDirectory(s.options.FS, s.options.Directory)
}

// listRejectedAfter returns the rejected writes after position in order, and the last write that is resolved.
func (s *Store) listRejectedAfter(position queued.Position) (rejected []queued.Position, resolved queued.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rejected = slices.DeleteFunc(slices.Collect(maps.Keys(s.rejected)), func(candidate queued.Position) bool {
		return candidate.Compare(position) <= 0
	})
	slices.SortFunc(rejected, queued.Position.Compare)
	return rejected, s.progress.resolved
}

// VisitWrites calls visit for each rejected and each pending write, in order, and returns its first error.
// It omits no write that is rejected meanwhile.
func (s *Store) VisitWrites(visit func(*queued.Entry) error) error {
	var visited queued.Position
	for {
		pending, err := s.readPending(visited) // first, because a write moves from there to the rejected ones
		if err != nil {
			return err
		}
		rejected, resolved := s.listRejectedAfter(visited)
		for _, position := range rejected {
			entry, err := s.ReadRejected(position)
			if protocol.GetCode(err) == protocol.CodeKeyNotFound { // it was dismissed meanwhile
				continue
			}
			if err != nil {
				return err
			}
			if err := visit(&entry); err != nil {
				return err
			}
		}
		if len(pending) == 0 {
			return nil
		}
		visited = resolved
		for index := range pending {
			if position := pending[index].GetPosition(0); position.Compare(visited) > 0 {
				if err := visit(&pending[index]); err != nil {
					return err
				}
				visited = position
			}
		}
	}
}

// Export replaces the file at path by one line of JSON for each rejected and each pending write. It leaves the outbox
// as it is, and returns the number of writes. Without any, it writes no file.
func (s *Store) Export(path string) (writeCount uint64, err error) {
	status, _ := s.GetStatus()
	if writeCount = status.PendingCount + status.RejectedCount; writeCount == 0 {
		return 0, nil
	}
	return writeCount, disk.ReplaceFileWith(s.options.FS, path, func(file vfs.File) error {
		buffered := bufio.NewWriter(file)
		encoder := json.NewEncoder(buffered)
		encoder.SetEscapeHTML(false)
		err := s.VisitWrites(func(entry *queued.Entry) error { return encoder.Encode(entry.NewDocument()) })
		return cmp.Or(err, buffered.Flush())
	})
}
