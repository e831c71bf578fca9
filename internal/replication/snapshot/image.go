package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// imageCheckInterval is how soon an image gives way to a store that needs its disk space.
	imageCheckInterval = time.Second
	// Until its spool is complete, an image grows by a chunk in each spoolWaitTimeout, so its readers see progress.
	spoolWaitTimeout = 250 * time.Millisecond
	// An image has a spool if the disk has room for spoolHeadroomFactor times its size.
	spoolHeadroomFactor = 4
)

// image is a file with the chunks of the user keys in one snapshot of everything. Reading a key from the store costs
// the decompression of a whole block, so the empty replicas that ask within minutes of each other share that work.
//
// The reader that is furthest ahead builds the next chunk. Every chunk states where its stream continues, so a reader
// goes on with an export of its own after the last one, and also after any failure of the image.
type image struct {
	exporter   *Exporter
	totalBytes int64 // an estimate
	file       *store.ScratchFile

	// building guards builder, spool and output. A reader that waits for it can be cancelled.
	building *semaphore.Weighted
	builder  *queuedExport     // holds the log after the last chunk
	spool    *store.ValueSpool // nil if the builder has none
	output   *disk.BulkWriter

	mutex  sync.Mutex
	chunks []imageChunk
	// chunkCounts maps the cursor of a receiver that has staged some chunks to their number.
	chunkCounts map[string]int
	// tailIndex is the Raft index after which a reader needs the log at the end of chunks.
	tailIndex   uint64
	isComplete  bool // no chunk will be added
	isRetired   bool // it takes no new reader, and is released with the last one
	isEvicted   bool // its readers must leave it too
	readerCount int
	idleSince   time.Time
	checkTimer  *time.Timer
}

type imageChunk struct {
	offset    int64
	size      int
	cursor    []byte // of an empty receiver that has staged the image through this chunk
	raftIndex uint64
	// precedesSpool means that the spool was incomplete, so the chunk has waited for spoolWaitTimeout.
	precedesSpool bool
}

func newImage(exporter *Exporter, totalBytes int64) (*image, error) {
	builder, err := exporter.openExport(Request{Filter: Everything, Version: version.OldestPeer})
	if err != nil {
		return nil, err
	}
	file, err := exporter.config.Store.CreateScratchFile()
	if err != nil {
		builder.Close()
		return nil, err
	}
	builder.EndChunkAfterUserKeys()
	m := &image{
		exporter: exporter, totalBytes: totalBytes, file: file,
		building: semaphore.NewWeighted(1), builder: builder, output: disk.NewBulkWriter(file),
		chunkCounts: map[string]int{}, tailIndex: builder.RaftIndex(), idleSince: time.Now(),
	}
	if exporter.config.Store.GetDiskSpace().GetHeadroomBytes() >= spoolHeadroomFactor*totalBytes {
		m.spool, _ = builder.StartSpool() // the builder is only slower without one
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkTimer = time.AfterFunc(imageCheckInterval, m.checkExpiry)
	return m, nil
}

// openReader returns nil unless the cursor is empty and the image is recent, or the cursor is one of the image's own.
func (m *image) openReader(request Request, isEmpty bool) *imageReader {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	chunkCount, isResumed := m.chunkCounts[string(request.Cursor)]
	if m.isRetired || !isResumed && (!isEmpty || m.isOutdatedLocked()) {
		return nil
	}
	m.readerCount++
	reader := &imageReader{exporter: m.exporter, image: m, request: request, chunkCount: chunkCount}
	reader.raftIndex = m.tailIndex
	if len(m.chunks) > 0 {
		reader.raftIndex = m.chunks[max(chunkCount-1, 0)].raftIndex
	}
	return reader
}

// isOutdatedLocked reports whether the log that must follow the image is gone, or would add half to its size.
func (m *image) isOutdatedLocked() bool {
	log := m.exporter.config.Log
	baseIndex, _ := log.Base()
	return m.tailIndex < baseIndex || log.EstimateBytesAfter(m.tailIndex) > m.totalBytes/2
}

func (m *image) checkExpiry() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil {
		return
	}
	m.checkTimer.Reset(imageCheckInterval)
	m.isEvicted = m.isEvicted || m.exporter.config.Store.GetDiskSpace().GetHeadroomBytes() < 0
	isUnused := m.readerCount == 0 && (time.Since(m.idleSince) >= ResumeTimeout || m.isOutdatedLocked())
	m.isRetired = m.isRetired || m.isEvicted || isUnused
	m.releaseIfUnusedLocked()
}

func (m *image) retire() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRetired = true
	m.releaseIfUnusedLocked()
}

func (m *image) closeReader() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readerCount--
	m.idleSince = time.Now()
	m.releaseIfUnusedLocked()
}

func (m *image) releaseIfUnusedLocked() {
	if !m.isRetired || m.readerCount > 0 || m.file == nil {
		return
	}
	m.checkTimer.Stop()
	m.closeSpool()
	m.builder.Close()  // only a reader builds
	_ = m.file.Close() // its content is no longer needed
	m.file, m.chunks, m.chunkCounts = nil, nil, nil
}

// readChunk returns the chunk after chunkCount others. After io.EOF the reader must continue without the image.
func (m *image) readChunk(ctx context.Context, chunkCount int) (imageChunk, []byte, error) {
	chunk, isBuilt, err := m.findChunk(chunkCount)
	if err == nil && !isBuilt {
		if err := m.building.Acquire(ctx, 1); err != nil {
			return imageChunk{}, nil, err
		}
		if chunk, isBuilt, err = m.findChunk(chunkCount); err == nil && !isBuilt {
			defer m.building.Release(1)
			// A cancelled read would end the builder for every reader.
			return m.buildChunk(context.WithoutCancel(ctx))
		}
		m.building.Release(1)
	}
	if err != nil {
		return imageChunk{}, nil, err
	}
	data := make([]byte, chunk.size)
	count, _ := m.file.ReadAt(data, chunk.offset)
	if _, isIntact := wire.StripChecksum(data[:count]); !isIntact {
		return imageChunk{}, nil, m.evict(fmt.Errorf("chunk %d is unreadable", chunkCount+1))
	}
	return chunk, data, nil
}

func (m *image) findChunk(chunkCount int) (chunk imageChunk, isBuilt bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isEvicted || chunkCount == len(m.chunks) && m.isComplete:
		return imageChunk{}, false, io.EOF
	case chunkCount < len(m.chunks) && m.isOutdatedLocked():
		// The reader's own export skips the logged changes of the keys that it has yet to scan.
		return imageChunk{}, false, io.EOF
	case chunkCount < len(m.chunks):
		return m.chunks[chunkCount], true, nil
	default:
		return imageChunk{}, false, nil
	}
}

// buildChunk needs m.building.
func (m *image) buildChunk(ctx context.Context) (imageChunk, []byte, error) {
	chunk := imageChunk{offset: m.output.Offset()}
	if m.spool != nil {
		select {
		case <-m.spool.Done():
		case <-time.After(spoolWaitTimeout):
			chunk.precedesSpool = true
		}
	}
	data, err := m.builder.Next(ctx)
	if m.builder.HasScannedUserKeys() {
		m.closeSpool()
	}
	if err == nil {
		_, _ = m.output.Write(data) // Flush repeats the error
		err = m.output.Flush()
	}
	if err != nil {
		return imageChunk{}, nil, m.evict(err)
	}
	chunk.size, chunk.cursor, chunk.raftIndex = len(data), m.builder.GetEmptyReceiverCursor(), m.builder.RaftIndex()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.chunks = append(m.chunks, chunk)
	m.chunkCounts[string(chunk.cursor)] = len(m.chunks)
	m.tailIndex, m.isComplete = chunk.raftIndex, m.builder.HasScannedUserKeys()
	return chunk, data, nil
}

func (m *image) closeSpool() {
	if m.spool != nil {
		m.spool.Close()
		m.spool = nil
	}
}

// evict returns io.EOF, because the readers can do without the image.
func (m *image) evict(cause error) error {
	m.exporter.config.Logger.Warn("cannot share a snapshot between its receivers", "error", cause)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRetired, m.isEvicted = true, true
	return io.EOF
}

// imageReader is the Source of one receiver: the chunks of an image, and then those of its own export.
type imageReader struct {
	exporter   *Exporter
	image      *image // nil once export is set, or after Close
	export     *queuedExport
	request    Request // with the cursor after the chunks so far
	chunkCount int
	raftIndex  uint64
	// isPreparing is the Chunk.IsPreparing of the latest chunk.
	isPreparing bool
}

func (r *imageReader) Next(ctx context.Context) ([]byte, error) {
	if r.export == nil {
		chunk, data, err := r.image.readChunk(ctx, r.chunkCount)
		if r.isPreparing = chunk.precedesSpool; err == nil {
			r.chunkCount, r.request.Cursor, r.raftIndex = r.chunkCount+1, chunk.cursor, chunk.raftIndex
		}
		if !errors.Is(err, io.EOF) {
			return data, err
		}
		if r.export, err = r.exporter.openExport(r.request); err != nil {
			return nil, err
		}
		r.closeImage()
	}
	return r.export.Next(ctx)
}

// WaitForReceiverPosition returns at once, because the receiver has only what this node has given it.
func (r *imageReader) WaitForReceiverPosition(context.Context) error { return nil }

func (r *imageReader) RaftIndex() uint64 {
	if r.export != nil {
		return r.export.RaftIndex()
	}
	return r.raftIndex
}

func (r *imageReader) closeImage() {
	if r.image != nil {
		r.image.closeReader()
		r.image = nil
	}
}

func (r *imageReader) Close() {
	r.closeImage()
	if r.export != nil {
		r.export.Close()
	}
}
