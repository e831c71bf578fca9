package wal

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/identity"
)

var (
	ErrCorrupt     = errors.New("log is corrupt")
	ErrCompacted   = errors.New("log entry is compacted")
	ErrUnavailable = errors.New("log has no such entry")
	ErrClosed      = errors.New("log is closed")
)

type Options struct {
	FS           vfs.FS
	Directory    string
	SegmentBytes int64
	CacheBytes   int64
	Sparse       bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}
type Log struct{}
type Hold struct{}
type MarkerFile struct{}
type Marker struct {
	ClusterID                       identity.ClusterID
	Key                             identity.Key
	Term, Vote, LastIndex, LastTerm uint64
}

func Open(Options) (*Log, error)                                        { panic("not implemented") }
func (l *Log) Append(entries []Entry, state HardState) error            { panic("not implemented") }
func (l *Log) Sync() error                                              { panic("not implemented") }
func (l *Log) Err() error                                               { panic("not implemented") }
func (l *Log) Failed() <-chan struct{}                                  { panic("not implemented") }
func (l *Log) HardState() HardState                                     { panic("not implemented") }
func (l *Log) Base() (index, term uint64)                               { panic("not implemented") }
func (l *Log) Last() (index, term uint64)                               { panic("not implemented") }
func (l *Log) Term(index uint64) (uint64, error)                        { panic("not implemented") }
func (l *Log) Size() int64                                              { panic("not implemented") }
func (l *Log) Read(from, through uint64, maxBytes int) ([]Entry, error) { panic("not implemented") }
func (l *Log) ReadData(index uint64, offset uint32, destination []byte) error {
	panic("not implemented")
}
func (l *Log) Hold(index uint64) *Hold                               { panic("not implemented") }
func (h *Hold) Advance(index uint64)                                 { panic("not implemented") }
func (h *Hold) Release()                                             { panic("not implemented") }
func (l *Log) GetOldestHold() (index uint64, ok bool)                { panic("not implemented") }
func (l *Log) Segments() []Segment                                   { panic("not implemented") }
func (l *Log) Compact(through uint64) error                          { panic("not implemented") }
func (l *Log) Reset(index, term uint64) error                        { panic("not implemented") }
func (l *Log) Close() error                                          { panic("not implemented") }
func OpenMarker(fileSystem vfs.FS, path string) (*MarkerFile, error) { panic("not implemented") }
func (m *MarkerFile) Read() (Marker, bool)                           { panic("not implemented") }
func (m *MarkerFile) Write(Marker) error                             { panic("not implemented") }
func (m *MarkerFile) Close() error                                   { panic("not implemented") }
