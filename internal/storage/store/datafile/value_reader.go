package datafile

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	cacheSlotBits       = 7
	maxCachedBlockBytes = 64 << 10
)

// ValueReader reads values from the log and from value files, and verifies the
// block of each. Read is safe for concurrent use, but not with Add, Drop or Close.
type ValueReader struct {
	directory  *Directory
	log        *wal.Log
	handles    map[uint64]vfs.File
	cache      [1 << cacheSlotBits]cacheSlot
	spareSlots sync.Pool
}

// cacheSlot is one slot of a direct-mapped cache of decoded blocks. It reuses
// its buffers, so a miss allocates nothing.
type cacheSlot struct {
	mutex           sync.Mutex
	source          Source
	blockOffset     uint32
	content         []byte // nil if the slot is empty
	stored, scratch []byte
}

// NewValueReader returns a reader that knows no value file yet.
func (d *Directory) NewValueReader(log *wal.Log) *ValueReader {
	return &ValueReader{directory: d, log: log, handles: map[uint64]vfs.File{}, spareSlots: sync.Pool{New: func() any { return new(cacheSlot) }}}
}

// Add opens files for reading.
func (r *ValueReader) Add(files []File) error {
	for _, file := range files {
		handle, err := r.directory.Open(file)
		if err != nil {
			return err
		}
		r.handles[file.Number] = handle
	}
	return nil
}

// Drop closes files that Add opened.
func (r *ValueReader) Drop(files []File) {
	for _, file := range files {
		_ = r.handles[file.Number].Close() // read-only
		delete(r.handles, file.Number)
	}
}

// Close closes every file.
func (r *ValueReader) Close() {
	for _, handle := range r.handles {
		_ = handle.Close() // read-only
	}
	clear(r.handles)
}

// Read returns the value at location in a new slice, or nil if it is empty.
func (r *ValueReader) Read(location Location) ([]byte, error) { return r.ReadInto(nil, location) }

// ReadInto is Read, except that the result may use the capacity of buffer.
func (r *ValueReader) ReadInto(buffer []byte, location Location) ([]byte, error) {
	if location.Length == 0 {
		return nil, nil
	}
	if max(location.BlockLength, location.Offset+location.Length) > maxCachedBlockBytes {
		content, err := r.readBlock(location, make([]byte, location.BlockLength), nil)
		if err != nil {
			return nil, err
		}
		return location.Slice(content)
	}
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing
	slot := &r.cache[(uint64(location.Source)<<24+uint64(location.BlockOffset))*goldenRatio>>(64-cacheSlotBits)]
	if slot.mutex.TryLock() {
		defer slot.mutex.Unlock()
	} else { // its holder may be waiting for the disk
		slot = r.spareSlots.Get().(*cacheSlot)
		defer r.spareSlots.Put(slot)
	}
	if slot.content == nil || slot.source != location.Source || slot.blockOffset != location.BlockOffset {
		slot.stored = slices.Grow(slot.stored[:0], int(location.BlockLength))[:location.BlockLength]
		slot.source, slot.blockOffset = location.Source, location.BlockOffset
		var err error
		if slot.content, err = r.readBlock(location, slot.stored, slot.scratch); err != nil {
			return nil, err
		}
		// Only an uncompressed block aliases stored, and that is longer than its content.
		if len(slot.content) > len(slot.stored) && cap(slot.content) <= maxCachedBlockBytes {
			slot.scratch = slot.content
		}
	}
	value, err := location.Slice(slot.content)
	if err != nil {
		return nil, err
	}
	return append(buffer[:0], value...), nil
}

// ValueBuffer holds the values of one step of a scan, so that a scan of the whole store leaves no garbage.
type ValueBuffer struct{ content []byte }

// maxValueBufferBytes exceeds the values of a step, except for a large value at its end.
const maxValueBufferBytes = 2 << 20

// Reset invalidates the results of Reserve.
func (b *ValueBuffer) Reset() { b.content = b.content[:0] }

// Reserve returns the argument of ReadInto for the value at location.
func (b *ValueBuffer) Reserve(location Location) []byte {
	length := int(location.Length)
	if length > maxCachedBlockBytes {
		return nil
	}
	if len(b.content)+length > cap(b.content) {
		b.content = make([]byte, 0, min(2*cap(b.content)+length, maxValueBufferBytes))
	}
	start := len(b.content)
	b.content = b.content[:start+length]
	return b.content[start : start : start+length]
}

func (r *ValueReader) readBlock(location Location, stored, scratch []byte) (content []byte, err error) {
	if !location.Source.IsFile() {
		err = r.log.ReadData(location.Source.Number(), location.BlockOffset, stored)
	} else if handle := r.handles[location.Source.Number()]; handle == nil {
		err = fmt.Errorf("%w: no manifest lists the file", ErrCorrupt)
	} else if count, readErr := handle.ReadAt(stored, int64(location.BlockOffset)); count < len(stored) {
		err = readErr
	}
	if err == nil && location.BlockChecksum != 0 &&
		location.BlockChecksum != FindBlockChecksum(stored, record.ValueLocation{BlockLength: location.BlockLength}) {
		err = fmt.Errorf("%w: the block's checksum differs from the one in the index", ErrCorrupt)
	}
	if err == nil {
		content, err = record.DecodeBlock(scratch, stored)
	}
	if err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", len(stored), location.BlockOffset, location.Source, MarkCorruption(err))
	}
	return content, nil
}

// SetBlockChecksums verifies the whole log entry or value file of locations, and sets each BlockChecksum from
// the verified bytes. That detects a misplaced block, unless whole frames of a value file were misplaced.
// locations must be nonempty, have one source, and be sorted by BlockOffset.
func (r *ValueReader) SetBlockChecksums(locations []Location, files []File) error {
	source := locations[0].Source
	err := r.readSource(source, files, func(data []byte, offset int64) {
		for ; len(locations) > 0; locations = locations[1:] {
			block := locations[0].ValueLocation
			start := int64(block.BlockOffset) - offset
			if start < 0 || start+int64(block.BlockLength) > int64(len(data)) {
				return
			}
			block.BlockOffset = uint32(start)
			locations[0].BlockChecksum = FindBlockChecksum(data, block)
		}
	})
	if err == nil && len(locations) > 0 {
		return fmt.Errorf("%w: %s has no block at offset %d", ErrCorrupt, source, locations[0].BlockOffset)
	}
	return err
}

// readSource passes the Data of a log entry, or the payload of each frame of a value file, to visit.
func (r *ValueReader) readSource(source Source, files []File, visit func(data []byte, offset int64)) error {
	if !source.IsFile() {
		entries, err := r.log.Read(source.Number(), source.Number(), 0)
		if errors.Is(err, wal.ErrCompacted) || errors.Is(err, wal.ErrUnavailable) {
			return fmt.Errorf("%w: the checkpoint needs %s: %w", ErrCorrupt, source, err)
		} else if err != nil {
			return MarkCorruption(err)
		}
		visit(entries[0].Data, 0)
		return nil
	}
	index := slices.IndexFunc(files, func(file File) bool { return file.Number == source.Number() })
	if index < 0 {
		return fmt.Errorf("%w: no manifest lists %s", ErrCorrupt, source)
	}
	offset := int64(frameHeaderBytes)
	return r.directory.ReadFrames(files[index], func(payload []byte) error {
		visit(payload, offset)
		offset += int64(len(payload) + wire.ChecksumBytes + frameHeaderBytes)
		return nil
	})
}

// MarkCorruption wraps ErrCorrupt around an error that reports a damaged log entry or batch.
func MarkCorruption(err error) error {
	if !errors.Is(err, ErrCorrupt) && (errors.Is(err, record.ErrCorrupt) || errors.Is(err, wal.ErrCorrupt)) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
