// Package datafile reads and writes the store's files: immutable, numbered data
// files, and the manifests that list them. Every byte is under a checksum. A
// data file is durable before a manifest names it, and one that no manifest
// names is garbage.
package datafile

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// Format version 1. Fixed-width integers are little-endian. A data file has the
// version of the manifest that lists it.
//
//	manifest:  version (1 byte) | payload | CRC32C of both
//	data file: frame...
//	frame:     payload length (4 bytes) | payload | CRC32C of both
//	file list: count | (number | bytes | value bytes)...
const (
	formatVersion    = 1
	frameHeaderBytes = 4
	fileSuffix       = ".data"

	defaultTargetFileBytes = 64 << 20
)

// ErrCorrupt is wrapped by every error that reports damaged or missing data.
var ErrCorrupt = errors.New("store is corrupt")

// File describes a finished data file.
type File struct {
	Number uint64
	Bytes  int64
	// ValueBytes is the uncompressed size of the values in a value file.
	ValueBytes int64
}

// AppendFiles appends a file list.
func AppendFiles(buffer []byte, files []File) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(files)))
	for _, file := range files {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendUint(buffer, file.Number), file.Bytes), file.ValueBytes)
	}
	return buffer
}

// ReadFiles reads the output of AppendFiles.
func ReadFiles(decoder *wire.Decoder) []File {
	files := make([]File, decoder.ReadCount(3))
	for index := range files {
		files[index] = File{decoder.ReadUint(), decoder.ReadInt(), decoder.ReadInt()}
	}
	return files
}

// Directory allocates file numbers in one directory. It is safe for concurrent use.
type Directory struct {
	FS   vfs.FS
	Path string
	// TargetFileBytes is the size at which a writer should start another file.
	TargetFileBytes int64
	// NeedsSpace asks the engine to free all that it can in its next round, even at a high cost.
	NeedsSpace atomic.Bool
	// IsSpaceLow forbids a copy of values that takes more space than their stored blocks.
	IsSpaceLow atomic.Bool
	lastNumber atomic.Uint64
	initial    []File
}

// OpenDirectory creates path if it is missing.
func OpenDirectory(fileSystem vfs.FS, path string) (*Directory, error) {
	if err := disk.CreateDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	// A killed process may have left a manifest whose rename is not yet durable.
	if err := disk.SyncDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(path)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", path, err)
	}
	d := &Directory{FS: fileSystem, Path: path, TargetFileBytes: defaultTargetFileBytes}
	for _, name := range names {
		digits, isDataFile := strings.CutSuffix(name, fileSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isDataFile && err == nil {
			d.initial = append(d.initial, File{Number: number})
			d.lastNumber.Store(max(d.lastNumber.Load(), number))
		}
	}
	return d, nil
}

// IsDataFile reports whether name is that of a data file.
func IsDataFile(name string) bool { return strings.HasSuffix(name, fileSuffix) }

// GetFreeBytes returns the available disk space, which is unlimited on a file system that does not report it.
func (d *Directory) GetFreeBytes() int64 {
	usage, err := disk.GetUsage(d.FS, d.Path)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes)
}

// ListInitialFiles returns the data files that existed at OpenDirectory, with only Number set.
func (d *Directory) ListInitialFiles() []File { return d.initial }

// SubtractFiles returns the elements of files whose number is not in excluded.
func SubtractFiles(files, excluded []File) []File {
	isExcluded := make(map[uint64]bool, len(excluded))
	for _, file := range excluded {
		isExcluded[file.Number] = true
	}
	return slices.DeleteFunc(slices.Clone(files), func(file File) bool { return isExcluded[file.Number] })
}

func (d *Directory) getPath(number uint64) string {
	return d.FS.PathJoin(d.Path, fmt.Sprintf("%010d%s", number, fileSuffix))
}

// Create returns an empty file with a new number, open for reading and writing.
func (d *Directory) Create() (File, vfs.File, error) {
	number := d.lastNumber.Add(1)
	handle, err := d.FS.Create(d.getPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return File{}, nil, fmt.Errorf("create data file: %w", err)
	}
	return File{Number: number}, handle, nil
}

// Open opens file for reading and verifies its size.
func (d *Directory) Open(file File) (vfs.File, error) {
	path := d.getPath(file.Number)
	handle, err := d.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, path)
	} else if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err == nil && info.Size() != file.Bytes {
		err = fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, path, info.Size(), file.Bytes)
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}

// ReadFrames verifies each frame of file and passes its payload to visit, which
// must not keep it.
func (d *Directory) ReadFrames(file File, visit func(payload []byte) error) error {
	handle, err := d.Open(file)
	if err != nil {
		return err
	}
	defer handle.Close()
	path, reader := d.getPath(file.Number), bufio.NewReader(handle)
	var frame []byte
	for offset := int64(0); offset < file.Bytes; offset += int64(len(frame)) {
		header, err := reader.Peek(frameHeaderBytes)
		if err != nil {
			return fmt.Errorf("read %s at offset %d: %w", path, offset, err)
		}
		size := frameHeaderBytes + int64(binary.LittleEndian.Uint32(header)) + wire.ChecksumBytes
		if size > file.Bytes-offset {
			return fmt.Errorf("%w: frame of %d bytes at offset %d exceeds %s", ErrCorrupt, size, offset, path)
		}
		frame = slices.Grow(frame[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, frame); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", path, offset, err)
		}
		content, ok := wire.StripChecksum(frame)
		if !ok {
			return fmt.Errorf("%w: checksum mismatch at offset %d of %s", ErrCorrupt, offset, path)
		}
		if err := visit(content[frameHeaderBytes:]); err != nil {
			return err
		}
	}
	return nil
}

// Remove deletes file, which must have no reader. A missing file is not an error.
func (d *Directory) Remove(ctx context.Context, file File) error {
	return disk.RemoveInSteps(ctx, d.FS, d.getPath(file.Number))
}

// WriteManifest atomically replaces the manifest called name. After an error
// either the old or the new content may survive a crash.
func (d *Directory) WriteManifest(name string, payload []byte) error {
	content := wire.AppendChecksum(append([]byte{formatVersion}, payload...), 0)
	return disk.ReplaceFile(d.FS, d.FS.PathJoin(d.Path, name), content)
}

// ReadManifest passes the payload of the manifest called name to decode, unless
// that manifest does not exist.
func (d *Directory) ReadManifest(name string, decode func(*wire.Decoder)) error {
	path := d.FS.PathJoin(d.Path, name)
	data, err := disk.ReadFile(d.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, ok := wire.StripChecksum(data)
	if !ok || len(content) == 0 {
		return fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, path)
	}
	if content[0] != formatVersion {
		return fmt.Errorf("%s has format version %d, and this program reads only version %d", path, content[0], formatVersion)
	}
	decoder := wire.NewDecoder(content[1:])
	decode(decoder)
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: decode %s: %w", ErrCorrupt, path, err)
	}
	return nil
}

// RemoveManifest durably removes the manifest called name, if it exists.
func (d *Directory) RemoveManifest(name string) error {
	if err := d.FS.Remove(d.FS.PathJoin(d.Path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDirectory(d.FS, d.Path)
}
