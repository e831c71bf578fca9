package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// Errors that callers test with errors.Is.
var (
	ErrCorrupt     = errors.New("log is corrupt")
	ErrCompacted   = errors.New("log entry is compacted")
	ErrUnavailable = errors.New("log has no such entry")
	ErrClosed      = errors.New("log is closed")
	ErrGap         = errors.New("log has a gap")
	ErrOverlap     = errors.New("copied history overlaps the log")
)

// Limits and defaults. Offsets in a segment have 32 bits.
const (
	DefaultSegmentBytes = 64 << 20
	MaxEntryBytes       = 512 << 20

	minSegmentBytes         = 1 << 10
	maxSegmentBytes         = 1 << 30
	defaultCacheBytes       = 64 << 20
	defaultSparseCacheBytes = 2 << 20
	// Open reads a whole segment into memory, which must fit a leaf's budget.
	defaultSparseSegmentBytes = 8 << 20
)

// Options configure Open. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the largest segment size, unless one entry needs more. A
	// small or slowly growing log uses smaller segments.
	SegmentBytes int64
	// CacheBytes bounds the cache of recent entries. The default is 64 MiB, or
	// 2 MiB if Sparse is set. A negative value disables the cache.
	CacheBytes int64
	// Sparse lets indexes skip, as they do on leaves and relays.
	Sparse bool
	// FailsOnUnreadableHistory makes a read that meets a bad sector fail, where it would leave a gap for a peer to fill.
	FailsOnUnreadableHistory bool

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// logConfig is constant once the log is open.
type logConfig struct {
	options Options
	id      uint64 // random; seeds the checksums, so another log's bytes never verify
	metrics *metrics
	ctx     context.Context // ends at Close
}

// sharedState has the locks that the Log shares with its parts, and the start of the live log.
type sharedState struct {
	manifestMutex syncutil.Mutex // held by whoever drops or truncates sealed segments, or changes the history

	// mutex guards the fields below, and the segment lists of the Log and its parts. It is never held during I/O.
	mutex    sync.RWMutex
	base     entryID
	isClosed bool
}

// Log is safe for concurrent use. Lock order: writeMutex, manifestMutex, mutex.
type Log struct {
	logConfig
	sharedState

	segments  segmentStore
	manifests manifestStore
	remover   segmentRemover
	history   historyKeeper

	segmentLimit atomic.Int64 // 0 until SetDiskCapacity
	syncedCommit atomic.Uint64

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failed     chan struct{}

	writeMutex syncutil.Mutex // serializes Append, Sync, Reset and Close
	writer     writer

	recoveryMutex syncutil.Mutex // serializes RecoverUnreadableHistory; taken before the others
	// recoveringBytes is the size of the unreadable segment whose entries are being copied.
	recoveringBytes atomic.Int64

	compactionCount uint64 // calls of Compact that dropped a segment; written under manifestMutex and mutex

	holds holdSet

	// sharedState.mutex guards the fields below.
	views      []view // oldest first; the last is the active segment
	state      HardState
	sizeBytes  int64
	generation uint64 // increases when entries are replaced
	cache      entryCache
	err        error
}

type entryID struct{ index, term uint64 }

// Open opens or creates the log in options.Directory, and trims a torn tail.
// Everything that the opened log holds is durable.
func Open(options Options) (*Log, error) {
	l, err := newLog(options)
	if err != nil {
		return nil, err
	}
	if err = l.load(); err == nil {
		err = l.metrics.register(options.Registerer)
	}
	if err != nil {
		_ = l.releaseResources() // err is the cause
		return nil, fmt.Errorf("open log %s: %w", options.Directory, err)
	}
	l.goroutines.Go(l.remover.run)
	return l, nil
}

// newLog returns a Log that has read no file.
func newLog(options Options) (*Log, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Sparse {
		options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSparseSegmentBytes)
		options.CacheBytes = cmp.Or(options.CacheBytes, defaultSparseCacheBytes)
	}
	options.SegmentBytes = cmp.Or(options.SegmentBytes, DefaultSegmentBytes)
	if options.Directory == "" {
		return nil, errors.New("open log: Directory is empty")
	}
	if options.SegmentBytes < minSegmentBytes || options.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("open log: SegmentBytes is %d, expected %d to %d", options.SegmentBytes, minSegmentBytes, maxSegmentBytes)
	}
	l := newIdleLog(options)
	l.cache = entryCache{limitBytes: cmp.Or(options.CacheBytes, defaultCacheBytes)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.metrics = newMetrics(l)
	return l, nil
}

// newIdleLog returns a Log with only its configuration and its parts. It can read manifests and segment headers.
func newIdleLog(options Options) *Log {
	l := &Log{logConfig: logConfig{options: options}, failed: make(chan struct{})}
	l.segments = segmentStore{logConfig: &l.logConfig, files: fileCache{fileSystem: l.options.FS, limit: maxOpenFiles}}
	l.manifests = manifestStore{logConfig: &l.logConfig, segments: &l.segments}
	l.remover = segmentRemover{
		logConfig: &l.logConfig, segments: &l.segments, sharedState: &l.sharedState, signal: make(chan struct{}, 1),
	}
	l.history = historyKeeper{
		logConfig: &l.logConfig, segments: &l.segments, manifests: &l.manifests, remover: &l.remover,
		sharedState: &l.sharedState, changed: make(chan struct{}),
	}
	return l
}

// Close syncs the log, waits for reads in progress and closes its files. It
// returns an error if appended data may not be durable. Later calls do nothing.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if l.ctx.Err() != nil {
		return nil
	}
	err := l.checkWritable()
	if err == nil {
		if err = l.syncActive(); err == nil {
			err = l.writer.file.SyncData() // persists the final sync record
		}
	} else if !l.writer.isDirty {
		err = nil
	}
	return errors.Join(err, l.releaseResources())
}

func (l *Log) releaseResources() error {
	l.mutex.Lock()
	l.isClosed, l.cache = true, entryCache{}
	l.mutex.Unlock()
	l.cancel()
	l.goroutines.Wait()
	l.metrics.unregister()
	for _, view := range l.views {
		l.segments.files.closeSegment(view.segment)
	}
	l.mutex.RLock() // a HistoryWriter may still discard its segment
	segments := slices.AppendSeq(slices.Clone(l.remover.obsolete), maps.Keys(l.history.current.getSegmentSet()))
	segments = slices.AppendSeq(segments, maps.Keys(l.history.former.getSegmentSet()))
	l.mutex.RUnlock()
	for _, segment := range segments {
		l.segments.files.closeSegment(segment)
	}
	if l.writer.file == nil {
		return nil
	}
	return l.writer.file.Close()
}

// Err returns the latched failure, or nil.
func (l *Log) Err() error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.err
}

// Failed is closed when a failure latches.
func (l *Log) Failed() <-chan struct{} { return l.failed }

// latch records err unless it is nil, and then returns the first failure.
func (l *Log) latch(err error) error {
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = fmt.Errorf("log %s failed: %w", l.options.Directory, err)
		close(l.failed)
	}
	return l.err
}

func (l *Log) checkWritable() error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.err == nil && l.isClosed {
		return ErrClosed
	}
	return l.err
}

// HardState returns the state last appended. After Open and Reset, Commit is at
// least the base index.
func (l *Log) HardState() HardState {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state
}

// Base identifies the entry before the first. It is zero in a new log.
func (l *Log) Base() (index, term uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.base.index, l.base.term
}

// Last identifies the last entry, or the base if the log is empty.
func (l *Log) Last() (index, term uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	last := l.getActiveLocked().last
	return last.index, last.term
}

func (l *Log) getActiveLocked() *view { return &l.views[len(l.views)-1] }

// Size returns the sum of the file sizes of Segments.
func (l *Log) Size() int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.sizeBytes
}

// EstimateBytesAfter returns the size of the entries above index, history included. It is exact
// for the active segment, and assumes equal entries within a sealed one.
func (l *Log) EstimateBytesAfter(index uint64) (total int64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for position := len(l.views) - 1; position >= 0 && l.views[position].last.index > index; position-- {
		total += l.views[position].estimateBytesAfter(index)
	}
	segments := l.history.current.segments
	for position := len(segments) - 1; position >= 0 && segments[position].last.index > index; position-- {
		total += segments[position].estimateBytesAfter(index)
	}
	return total
}

// estimateBytesAfter needs an index below the last one of v.
func (v *view) estimateBytesAfter(index uint64) int64 {
	switch {
	case v.count == 0:
		return 0
	case v.slotsOffset == 0:
		first := v.slots[sort.Search(v.count, func(at int) bool { return v.slots[at].index > index })]
		last := v.slots[v.count-1]
		return int64(last.offset-first.offset) + int64(last.controlBytes) + int64(last.dataBytes)
	default:
		return int64(float64(v.slotsOffset) * min(1, float64(v.last.index-index)/float64(v.last.index-v.firstIndex+1)))
	}
}

// Segments lists the segments, oldest first. The last is the active one.
func (l *Log) Segments() []Segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	segments, previousIndex := make([]Segment, len(l.views)), l.base.index
	for position, view := range l.views {
		segments[position] = Segment{FirstIndex: previousIndex + 1, LastIndex: view.last.index, Bytes: view.capacity}
		previousIndex = view.last.index
	}
	return segments
}

func newCorruptionError(path, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, path, fmt.Sprintf(format, arguments...))
}

// GetDirectory returns the path of the log's directory.
func (l *Log) GetDirectory() string { return l.options.Directory }
