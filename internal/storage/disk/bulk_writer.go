package disk

import "github.com/cockroachdb/pebble/v2/vfs"

const writebackBytes = 1 << 20

// BulkWriter buffers sequential writes and starts writeback after every MiB,
// waiting for the previous one, so dirty pages never accumulate into one long
// sync. The first error is returned by every later call.
type BulkWriter struct {
	file            vfs.File
	buffer          []byte
	flushedOffset   int64
	writebackOffset int64
	err             error
}

// NewBulkWriter returns a writer for an empty file. The caller closes file.
func NewBulkWriter(file vfs.File) *BulkWriter { return &BulkWriter{file: file} }

// Offset returns the file offset of the next byte written.
func (w *BulkWriter) Offset() int64 { return w.flushedOffset + int64(len(w.buffer)) }

// Write implements io.Writer. It neither keeps nor modifies data.
func (w *BulkWriter) Write(data []byte) (int, error) {
	written := 0
	for w.err == nil && written < len(data) {
		size := min(len(data)-written, writebackBytes-len(w.buffer))
		w.buffer = append(w.buffer, data[written:written+size]...)
		written += size
		if len(w.buffer) == writebackBytes {
			w.err = w.Flush()
		}
	}
	return written, w.err
}

// Flush makes the buffered bytes readable from the file, but not durable.
func (w *BulkWriter) Flush() error {
	if w.err != nil || len(w.buffer) == 0 {
		return w.err
	}
	if _, w.err = w.file.WriteAt(w.buffer, w.flushedOffset); w.err != nil {
		return w.err
	}
	w.flushedOffset, w.buffer = w.Offset(), w.buffer[:0]
	if w.flushedOffset-w.writebackOffset >= writebackBytes {
		w.writebackOffset = w.flushedOffset
		_, w.err = w.file.SyncTo(w.flushedOffset)
	}
	return w.err
}

// Sync makes everything written so far durable.
func (w *BulkWriter) Sync() error {
	if w.Flush() == nil {
		w.err = w.file.SyncData()
	}
	return w.err
}
