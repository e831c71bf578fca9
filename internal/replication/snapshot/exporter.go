package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// DefaultMinImageBytes is the size of a snapshot that takes about a second to read.
const DefaultMinImageBytes = 64 << 20

// ExporterConfig connects an Exporter to its node.
type ExporterConfig struct {
	Store  *store.Store
	Log    *wal.Log
	Logger *slog.Logger
	// MinImageBytes is the size from which snapshots share an image. With 0 they never do, which suits a voter:
	// the image would compete with its log for the disk.
	MinImageBytes int64
}

// Exporter opens the snapshots that one node sends to its peers.
type Exporter struct {
	config ExporterConfig
	// Each admits one read of a chunk at a time, because that already uses several cores.
	// Leaves have their own, so that their small snapshots do not wait behind those of full replicas.
	fullReads, leafReads *semaphore.Weighted

	mutex sync.Mutex
	image *image // the one that new receivers share, or nil
}

// NewExporter returns an Exporter that must be closed before the store.
func NewExporter(config ExporterConfig) *Exporter {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Exporter{config: config, fullReads: semaphore.NewWeighted(1), leafReads: semaphore.NewWeighted(1)}
}

// Request describes the receiver of a snapshot.
type Request struct {
	Cursor  []byte
	Filter  store.Filter
	Version version.Protocol
	// GetMembers, if set, replaces the member list. See store.Export.ReplaceMembers.
	GetMembers func() *membership.List
}

// Open starts a snapshot.
func (e *Exporter) Open(request Request) (Source, error) {
	if request.Filter.Equal(Everything) {
		if reader := e.openImageReader(request); reader != nil {
			return reader, nil
		}
	}
	export, err := e.openExport(request)
	if err != nil {
		return nil, err
	}
	return export, nil
}

// queuedExport reads each chunk with one unit of reads.
type queuedExport struct {
	*store.Export
	reads *semaphore.Weighted
}

func (e *Exporter) openExport(request Request) (*queuedExport, error) {
	export, err := e.config.Store.OpenExport(request.Cursor, request.Filter)
	if err != nil {
		return nil, fmt.Errorf("open snapshot: %w", err)
	}
	export.StartWithSmallChunks()
	export.HashOmittedValues()
	export.ReplaceMembers(request.GetMembers)
	if request.Version >= version.V3 {
		export.AddTermBoundaries()
	}
	if request.Filter.IncludeSystem {
		return &queuedExport{Export: export, reads: e.fullReads}, nil
	}
	return &queuedExport{Export: export, reads: e.leafReads}, nil
}

func (q *queuedExport) Next(ctx context.Context) ([]byte, error) {
	if err := q.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer q.reads.Release(1)
	return q.Export.Next(ctx)
}

// openImageReader returns nil if no image suits the receiver, or is worth building for it.
func (e *Exporter) openImageReader(request Request) *imageReader {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isEmpty := store.IsEmptyCursor(request.Cursor)
	if e.image != nil {
		if reader := e.image.openReader(request, isEmpty); reader != nil || !isEmpty {
			return reader
		}
		e.image.retire()
		e.image = nil
	}
	if !isEmpty || e.config.MinImageBytes == 0 {
		return nil
	}
	totalBytes := e.config.Store.EstimateSnapshotBytes(0, Everything)
	if totalBytes < e.config.MinImageBytes || e.config.Store.GetDiskSpace().GetHeadroomBytes() < 2*totalBytes {
		return nil
	}
	created, err := newImage(e, totalBytes)
	if err != nil { // an export of its own needs no disk space, and reports any other cause again
		return nil
	}
	e.image = created
	return created.openReader(request, true)
}

// Close releases the image. Every Source must be closed.
func (e *Exporter) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.image != nil {
		e.image.retire()
		e.image = nil
	}
}
