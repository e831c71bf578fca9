package outbox

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// Failed is closed once the directory is not the one that the store has loaded. The store then changes no file, and
// its owner must open it again.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns the reason for Failed, or nil.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.failure
	default:
		return nil
	}
}

func (s *Store) failLocked(cause error) error {
	s.failure = protocol.Errorf(protocol.CodeUnavailable, "the outbox must be opened again: %v", cause)
	close(s.failed)
	return s.failure
}

// CheckDirectory fails the store if an operator has added or replaced files, or if the data directory is gone.
// If only the outbox's directory is gone, it creates a new one, in which the lost writes become rejections.
func (s *Store) CheckDirectory() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkDirectoryLocked()
}

func (s *Store) checkDirectoryLocked() error {
	if err := s.Err(); err != nil {
		return err
	}
	fileSystem, directory := s.options.FS, s.options.Directory
	names, err := fileSystem.List(directory)
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case isMissing && s.directory == nil:
		return nil
	case isMissing:
		s.options.Logger.Error("the directory of the outbox is gone", "path", directory, "pending_count", s.pendingCount)
		s.savedProgress = progress{}
		return s.createDirectoryLocked()
	case err != nil:
	case s.directory == nil && len(names) > 0:
		return s.failLocked(fmt.Errorf("%s was added while the node was running", directory))
	case s.directory != nil:
		err = disk.CheckAttached(fileSystem, directory, s.directory)
	}
	if errors.Is(err, disk.ErrDetached) {
		return s.failLocked(err)
	}
	if name, isFound := s.findAddedSegmentLocked(names); isFound {
		return s.failLocked(fmt.Errorf("%s was added while the node was running", s.getPath(name)))
	}
	return err
}

// findAddedSegmentLocked ignores an empty file, which a failed creation of the store may have left.
func (s *Store) findAddedSegmentLocked(names []string) (_ string, isFound bool) {
	for _, name := range names {
		first, isSegment := parseFileName(name, segmentSuffix)
		if !isSegment || slices.Contains(s.unlistedNames, name) {
			continue
		}
		index, isKnown := slices.BinarySearchFunc(s.segments, first, (*segment).compareFirst)
		if isKnown && !s.segments[index].isMissing {
			continue
		}
		if info, err := s.options.FS.Stat(s.getPath(name)); err == nil && info.Size() > 0 {
			return name, true
		}
	}
	return "", false
}

func (s *Store) createDirectoryLocked() error {
	if err := disk.CreateDirectory(s.options.FS, s.options.Directory); err != nil {
		return err
	}
	info, err := s.options.FS.Stat(s.options.Directory)
	if err == nil {
		s.directory = info
	}
	return err
}

// readFileLocked returns what is left of a file: nothing if it is missing, and zeros for each unreadable sector.
// A read that fails is damage only if the disk works, because an outage must not reject intact writes.
func (s *Store) readFileLocked(name string) ([]byte, error) {
	content, err := disk.ReadFile(s.options.FS, s.getPath(name))
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDetached):
		return nil, s.checkDirectoryLocked()
	case !errors.Is(err, syscall.EIO):
		return content, err
	}
	if probeErr := disk.ProbeDirectory(s.options.FS, s.options.Directory); probeErr != nil {
		return nil, errors.Join(err, probeErr)
	}
	return s.readSectors(s.getPath(name))
}

func (s *Store) readSectors(path string) ([]byte, error) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	for offset := 0; offset < len(content); offset += blockBytes {
		sector := content[offset:min(offset+blockBytes, len(content))]
		switch _, err := file.ReadAt(sector, int64(offset)); {
		case errors.Is(err, syscall.EIO):
			clear(sector)
		case err != nil && !errors.Is(err, io.EOF):
			return nil, err
		}
	}
	return content, nil
}

// keepAsDamaged renames a file, and replaces no earlier one of that name. The caller syncs the directory.
func (s *Store) keepAsDamaged(name, stem string) error {
	target := stem + damagedSuffix
	for number := 2; ; number++ {
		if _, err := s.options.FS.Stat(s.getPath(target)); errors.Is(err, fs.ErrNotExist) {
			return s.options.FS.Rename(s.getPath(name), s.getPath(target))
		} else if err != nil {
			return err
		}
		target = fmt.Sprintf("%s.%d%s", stem, number, damagedSuffix)
	}
}
