package store

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
)

// SupersededChanges removes the changes that a later chunk replaces from a snapshot that can be read twice, so that
// its import needs only the space of the live data. Pass every chunk to ScanChunk, and then to FilterChunk.
// The zero value removes nothing.
type SupersededChanges struct {
	scanned progress // before the next chunk
	// lastChunks has the last chunk number of each key that has changed after the snapshot's scan read it.
	lastChunks map[keyDigest]uint64
}

// keyDigest takes less memory than a key.
type keyDigest [16]byte

func computeKeyDigest(change *record.Change) keyDigest {
	digest := sha256.Sum256(change.Key)
	if change.Kind.IsSystem() {
		digest[0] = ^digest[0]
	}
	return keyDigest(digest[:len(keyDigest{})])
}

// ScanChunk records the changes of the next chunk.
func (s *SupersededChanges) ScanChunk(data []byte) error {
	next, err := decodeChunk(data)
	if err != nil {
		return err
	}
	if s.lastChunks == nil {
		s.lastChunks = map[keyDigest]uint64{}
	}
	for index := range next.changes {
		if change := &next.changes[index].Change; s.scanned.hasScanned(change) {
			s.lastChunks[computeKeyDigest(change)] = next.progress.chunkCount
		}
	}
	s.scanned = next.progress
	return nil
}

// FilterChunk returns data without the changes that a later chunk replaces.
func (s *SupersededChanges) FilterChunk(data []byte) ([]byte, error) {
	if len(s.lastChunks) == 0 {
		return data, nil
	}
	next, err := decodeChunk(data)
	if err != nil {
		return nil, err
	}
	changeCount := len(next.changes)
	next.changes = slices.DeleteFunc(next.changes, func(change datafile.Change) bool {
		return s.lastChunks[computeKeyDigest(&change.Change)] > next.progress.chunkCount
	})
	if len(next.changes) == changeCount {
		return data, nil
	}
	if err := next.readValues(); err != nil {
		return nil, fmt.Errorf("%w: read the values of chunk %d: %w", ErrInvalidSnapshot, next.progress.chunkCount, err)
	}
	blocks := packValuesInParallel(nil, next.changes, 0)
	return encodeChunk(&next.progress, datafile.AppendChanges(nil, next.changes), blocks, nil), nil
}

// readValues sets the value of each change, and decompresses each block once. It fails if a value is omitted.
func (c *chunk) readValues() (err error) {
	var content []byte
	var decoded record.ValueLocation
	for index := range c.changes {
		change := &c.changes[index]
		location := change.Location.ValueLocation
		if location.Length == 0 {
			continue
		}
		if content == nil || location.BlockOffset != decoded.BlockOffset {
			if content, err = record.DecodeBlock(nil, c.blocks[location.BlockOffset:][:location.BlockLength]); err != nil {
				return err
			}
			decoded = location
		}
		if change.Value, err = location.Slice(content); err != nil {
			return err
		}
	}
	return nil
}
