package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenFiles covers 16 GiB of full segments and fits a descriptor limit of 1024.
const maxOpenFiles = 256

// fileCache bounds the read descriptors with CLOCK eviction, so a read of an open
// segment takes no lock that other segments share. It exceeds limit only while
// reads are in progress.
type fileCache struct {
	fileSystem vfs.FS
	limit      int

	mutex sync.Mutex // never held during I/O
	queue []*segment // those with an open file; the first is the next candidate
}

// cachedFile is a segment's read descriptor.
type cachedFile struct {
	mutex  sync.RWMutex // shared during a read
	file   vfs.File     // changed only under fileCache.mutex too
	isUsed atomic.Bool  // since eviction last considered it
}

func (c *fileCache) readAt(s *segment, destination []byte, offset int64) error {
	cached := &s.cachedFile
	cached.mutex.RLock()
	if cached.file != nil {
		defer cached.mutex.RUnlock()
		if !cached.isUsed.Load() {
			cached.isUsed.Store(true)
		}
		return s.readAt(cached.file, destination, offset)
	}
	cached.mutex.RUnlock()
	file, err := openSegmentFile(c.fileSystem, s)
	if err != nil {
		return err
	}
	err = s.readAt(file, destination, offset)
	for _, evicted := range c.insert(s, file) {
		evicted.Close()
	}
	return err
}

func openSegmentFile(fileSystem vfs.FS, s *segment) (vfs.File, error) {
	file, err := fileSystem.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) { // this order cannot miss a concurrent rename
		file, err = fileSystem.Open(s.historyPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError(s.path, "file is missing")
	} else if err != nil {
		return nil, fmt.Errorf("open segment: %w", err)
	}
	return file, nil
}

// insert offers file to s, and returns the files that the caller must close. It
// skips any segment that is being read, so it never waits for the disk.
func (c *fileCache) insert(s *segment, file vfs.File) (evicted []vfs.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.cachedFile.file != nil || !s.cachedFile.mutex.TryLock() {
		return []vfs.File{file}
	}
	s.cachedFile.file = file
	s.cachedFile.mutex.Unlock()
	for attempts := 2 * len(c.queue); attempts > 0 && len(c.queue) >= c.limit; attempts-- {
		candidate := c.queue[0]
		c.queue = c.queue[1:]
		if cached := &candidate.cachedFile; !cached.isUsed.Swap(false) && cached.mutex.TryLock() {
			evicted, cached.file = append(evicted, cached.file), nil
			cached.mutex.Unlock()
		} else {
			c.queue = append(c.queue, candidate)
		}
	}
	c.queue = append(c.queue, s)
	return evicted
}

// closeSegment waits for the readers of a segment that new readers cannot find.
func (c *fileCache) closeSegment(s *segment) {
	s.readers.Wait()
	c.mutex.Lock()
	file := s.cachedFile.file
	s.cachedFile.file = nil
	c.queue = slices.DeleteFunc(c.queue, func(queued *segment) bool { return queued == s })
	c.mutex.Unlock()
	if file != nil {
		file.Close()
	}
}
