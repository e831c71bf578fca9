package datafile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// Writer writes one data file at a time. It creates the file at the first
// write, and starts another after Finish or Abort.
type Writer struct {
	directory *Directory
	file      File
	handle    vfs.File
	output    *disk.BulkWriter
	// Buffers of WriteKeys.
	frame          []Change
	content, block []byte
}

// NewWriter returns a writer of new files in d.
func (d *Directory) NewWriter() *Writer { return &Writer{directory: d} }

// IsFull reports whether the current file has reached the directory's TargetFileBytes.
func (w *Writer) IsFull() bool { return w.file.Bytes >= w.directory.TargetFileBytes }

// WriteKeys appends changes, without their values, to a key file.
func (w *Writer) WriteKeys(changes []Change) error {
	for part := range slices.Chunk(changes, maxFrameChanges) {
		if err := w.createFile(); err != nil {
			return err
		}
		w.frame = append(append(w.frame[:0], part...), newTrailer(part, w.file.Number, w.file.Bytes))
		w.content = appendChangeList(w.content[:0], w.frame)
		w.block = record.AppendBlock(w.block[:0], w.content)
		if _, err := w.writeFrame(w.block); err != nil {
			return err
		}
	}
	return nil
}

// WriteValues appends blocks, the output of PackValues for changes, as one
// frame of a value file, and points the changes' locations at that file.
func (w *Writer) WriteValues(blocks []byte, changes []Change) error {
	if len(blocks) == 0 {
		return nil
	}
	offset, err := w.writeFrame(blocks)
	if err != nil {
		return err
	}
	for index := range changes {
		if location := &changes[index].Location; location.Length > 0 {
			location.Source = NewFileSource(w.file.Number)
			location.BlockChecksum = FindBlockChecksum(blocks, location.ValueLocation)
			location.BlockOffset += uint32(offset)
			w.file.ValueBytes += int64(location.Length)
		}
	}
	return nil
}

// createFile starts a file unless one is open.
func (w *Writer) createFile() error {
	if w.handle != nil {
		return nil
	}
	file, handle, err := w.directory.Create()
	if err != nil {
		return err
	}
	w.file, w.handle, w.output = file, handle, disk.NewBulkWriter(handle)
	return nil
}

// writeFrame returns the file offset of payload.
func (w *Writer) writeFrame(payload []byte) (int64, error) {
	if err := w.createFile(); err != nil {
		return 0, err
	}
	offset := w.file.Bytes + frameHeaderBytes
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	checksum := binary.LittleEndian.AppendUint32(nil, wire.UpdateChecksum(wire.UpdateChecksum(0, header), payload))
	for _, part := range [][]byte{header, payload, checksum} {
		if _, err := w.output.Write(part); err != nil {
			return 0, fmt.Errorf("write %s: %w", w.directory.getPath(w.file.Number), err)
		}
	}
	w.file.Bytes = w.output.Offset()
	return offset, nil
}

// Finish makes the current file, if any, durable and appends it to files. On an
// error it removes the file.
func (w *Writer) Finish(files []File) ([]File, error) {
	if w.handle == nil {
		return files, nil
	}
	file, path := w.file, w.directory.getPath(w.file.Number)
	err := errors.Join(w.output.Sync(), w.handle.Close())
	*w = Writer{directory: w.directory}
	if err == nil {
		err = disk.SyncDirectory(w.directory.FS, w.directory.Path)
	}
	if err != nil {
		_ = w.directory.FS.Remove(path) // otherwise removed at the next start
		return files, fmt.Errorf("sync %s: %w", path, err)
	}
	return append(files, file), nil
}

// Abort removes the current file, if any.
func (w *Writer) Abort() {
	if w.handle != nil {
		_ = w.handle.Close()
		_ = w.directory.FS.Remove(w.directory.getPath(w.file.Number)) // otherwise removed at the next start
	}
	*w = Writer{directory: w.directory}
}
