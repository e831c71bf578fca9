package wal

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Marker records how far a verified node's disk had advanced. A restarted process
// compares it with the log to detect an old copy of the data directory.
type Marker struct {
	ClusterID                       identity.ClusterID
	Key                             identity.Key
	Term, Vote, LastIndex, LastTerm uint64

	// The fields below are 0 in a marker of version 1, and only voters set them.

	// StartID names the logged start that verified the voter, and Commit is its synced commit index.
	StartID, Commit uint64
	// NextIndex and NextTerm name an entry that is about to replace the last one, or are 0.
	NextIndex, NextTerm uint64
}

// The file holds a markerBlock, a markerExtension and a markerStamp, each as one block (see format.go).
// They lie within one page, so a process kill cannot tear them. The file is never synced and
// a power loss can leave an older one, so it is valid only during the boot that wrote it.
type markerBlock struct {
	BootIDHash                      [sha256.Size]byte
	ClusterID                       identity.ClusterID
	Key                             identity.Key
	Term, Vote, LastIndex, LastTerm uint64
}

// markerExtension repeats the block that it belongs to, because version 1 overwrites only that block.
type markerExtension struct {
	Block                                markerBlock
	StartID, Commit, NextIndex, NextTerm uint64
}

var (
	markerBlockBytes  = len(encodeBlock(markerMagic, &markerBlock{}))
	markerBlocksBytes = markerBlockBytes + len(encodeBlock(markerMagic, &markerExtension{}))
)

// MarkerFile stores a Marker outside the data directory. It is safe for
// concurrent use.
type MarkerFile struct {
	fileSystem vfs.FS
	path       string
	hasBootID  bool
	bootIDHash [sha256.Size]byte
	birthNanos int64

	mutex sync.Mutex
	file  vfs.File // nil after Close or a failed Write
}

// OpenMarker opens or creates path and its directory. A nil fileSystem is the
// operating system's. On a system that has no boot ID, Read never succeeds.
func OpenMarker(fileSystem vfs.FS, path string) (*MarkerFile, error) {
	return openMarker(fileSystem, path, readBootID())
}

func openMarker(fileSystem vfs.FS, path, bootID string) (*MarkerFile, error) {
	if fileSystem == nil {
		fileSystem = vfs.Default
	}
	if err := fileSystem.MkdirAll(fileSystem.PathDir(path), 0o700); err != nil {
		return nil, fmt.Errorf("create marker directory: %w", err)
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open marker: %w", err)
	}
	return &MarkerFile{
		fileSystem: fileSystem, path: path, hasBootID: bootID != "", bootIDHash: sha256.Sum256([]byte(bootID)),
		birthNanos: findBirthNanos(file), file: file,
	}, nil
}

// Read returns false if the marker is missing, damaged, from another boot or restored from a copy.
func (m *MarkerFile) Read() (Marker, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil || !m.hasBootID {
		return Marker{}, false
	}
	var block markerBlock
	data := make([]byte, sectorBytes)
	size, _ := m.file.ReadAt(data, 0) // a short read fails the checksum
	if decodeBlock(m.path, markerMagic, data[:size], &block) != nil || block.BootIDHash != m.bootIDHash {
		return Marker{}, false
	}
	marker := Marker{
		ClusterID: block.ClusterID, Key: block.Key,
		Term: block.Term, Vote: block.Vote, LastIndex: block.LastIndex, LastTerm: block.LastTerm,
	}
	if size == markerBlockBytes {
		return marker, true
	}
	var extension markerExtension
	if decodeBlock(m.path, markerMagic, data[markerBlockBytes:size], &extension) != nil {
		return Marker{}, false
	}
	if extension.Block == block {
		if !m.isOriginal(data[:size]) {
			return Marker{}, false
		}
		marker.StartID, marker.Commit = extension.StartID, extension.Commit
		if extension.NextIndex != 0 {
			marker.NextIndex, marker.NextTerm = extension.NextIndex, extension.NextTerm
		}
	}
	return marker, true
}

// Write replaces the marker with one system call and no sync. After a failure the
// file is removed and later calls fail: a stale marker would verify an old disk.
func (m *MarkerFile) Write(marker Marker) error {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		writeTime := time.Now()
		err := m.writeContent(m.appendStamp(m.encodeBlocks(marker), writeTime))
		// After a pause of the process, the marker would pass for a copy.
		isLate := time.Now().UnixNano()-writeTime.UnixNano() > int64(maxMarkerWriteDelay)
		if err != nil || !isLate || attemptCount == maxAttemptCount {
			return err
		}
	}
}

func (m *MarkerFile) encodeBlocks(marker Marker) []byte {
	block := markerBlock{
		BootIDHash: m.bootIDHash, ClusterID: marker.ClusterID, Key: marker.Key,
		Term: marker.Term, Vote: marker.Vote, LastIndex: marker.LastIndex, LastTerm: marker.LastTerm,
	}
	extension := markerExtension{
		Block: block, StartID: marker.StartID, Commit: marker.Commit,
		NextIndex: marker.NextIndex, NextTerm: marker.NextTerm,
	}
	if extension.NextIndex == 0 {
		extension.NextTerm = stampedNextTerm
	}
	return append(encodeBlock(markerMagic, &block), encodeBlock(markerMagic, &extension)...)
}

// Clear makes Read fail until the next Write.
func (m *MarkerFile) Clear() error { return m.writeContent(make([]byte, markerBlockBytes)) }

func (m *MarkerFile) writeContent(content []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil {
		return fmt.Errorf("write marker %s: file is closed", m.path)
	}
	if _, err := m.file.WriteAt(content, 0); err != nil {
		return fmt.Errorf("write marker %s: %w", m.path, errors.Join(err, m.closeLocked(), m.fileSystem.Remove(m.path)))
	}
	return nil
}

// Close closes the file and keeps its content.
func (m *MarkerFile) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.closeLocked()
}

func (m *MarkerFile) closeLocked() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
