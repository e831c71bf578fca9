package wal

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenFiles covers 16 GiB of full segments and fits a descriptor limit of 1024.
const maxOpenFiles = 256

// fileCache keeps the read descriptors of the most recently used segments. It
// exceeds limit only by the number of reads in progress.
type fileCache struct {
	fileSystem vfs.FS
	limit      int

	mutex    sync.Mutex // never held during I/O
	segments list.List  // those with an open file, most recently used first
}

func (c *fileCache) readAt(s *segment, destination []byte, offset int64) error {
	file := c.acquire(s, nil)
	if file == nil {
		opened, err := openSegmentFile(c.fileSystem, s)
		if err != nil {
			return err
		}
		if file = c.acquire(s, opened); file != opened {
			opened.Close()
		}
	}
	defer c.release(s)
	return s.readAt(file, destination, offset)
}

func openSegmentFile(fileSystem vfs.FS, s *segment) (vfs.File, error) {
	file, err := fileSystem.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError(s.path, "file is missing")
	} else if err != nil {
		return nil, fmt.Errorf("open segment: %w", err)
	}
	return file, nil
}

// acquire pins and returns the segment's file. If it has none, it adopts opened,
// which may be nil.
func (c *fileCache) acquire(s *segment, opened vfs.File) vfs.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case s.file != nil:
		c.segments.MoveToFront(s.element)
	case opened != nil:
		s.file, s.element = opened, c.segments.PushFront(s)
	default:
		return nil
	}
	s.userCount++
	return s.file
}

func (c *fileCache) release(s *segment) {
	var evicted vfs.File
	c.mutex.Lock()
	s.userCount--
	if c.segments.Len() > c.limit {
		for element := c.segments.Back(); element != nil && evicted == nil; element = element.Prev() {
			if candidate := element.Value.(*segment); candidate.userCount == 0 {
				evicted = c.detachLocked(candidate)
			}
		}
	}
	c.mutex.Unlock()
	if evicted != nil {
		evicted.Close()
	}
}

func (c *fileCache) detachLocked(s *segment) vfs.File {
	file := s.file
	if file != nil {
		c.segments.Remove(s.element)
		s.file, s.element = nil, nil
	}
	return file
}

// closeSegment waits for the readers of a segment that new readers cannot find.
func (c *fileCache) closeSegment(s *segment) {
	s.readers.Wait()
	c.mutex.Lock()
	file := c.detachLocked(s)
	c.mutex.Unlock()
	if file != nil {
		file.Close()
	}
}
