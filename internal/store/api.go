// Package store holds the applied state.
package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/wal"
)

const (
	DefaultRetentionBytes = 400e9
	DefaultHistoryChanges = 1 << 20
	LeafRetentionBytes    = 256 << 20
	LeafHistoryChanges    = 1 << 16
	MaxChunkBytes         = 20 << 20
)

var (
	ErrCorrupt = errors.New("store is corrupt")
	ErrClosed  = errors.New("store is closed")
)

type Position struct {
	RaftIndex, Term, LogIndex uint64
	ClusterTime               time.Duration
}
type Options struct {
	FS             vfs.FS
	Directory      string
	Log            *wal.Log
	InitialMembers *membership.List
	RetentionBytes int64
	HistoryChanges int
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}
type Space uint8

const (
	SpaceUser Space = iota
	SpaceSystem
)

type Query struct {
	Space                Space
	AtIndex              uint64
	KeysOnly, Descending bool
}
type Filter struct {
	Prefixes      membership.Prefixes
	IncludeSystem bool
}
type Store struct{}
type Export struct{}
type Import struct{}

func Open(Options) (*Store, error)                                        { panic("not implemented") }
func (s *Store) Apply(entries []wal.Entry) error                          { panic("not implemented") }
func (s *Store) Position() Position                                       { panic("not implemented") }
func (s *Store) Members() *membership.List                                { panic("not implemented") }
func (s *Store) Prefixes() membership.Prefixes                            { panic("not implemented") }
func (s *Store) Filter() Filter                                           { panic("not implemented") }
func (s *Store) Changed() <-chan struct{}                                 { panic("not implemented") }
func (s *Store) WaitForRaftIndex(ctx context.Context, index uint64) error { panic("not implemented") }
func (s *Store) WaitForLogIndex(ctx context.Context, index uint64) error  { panic("not implemented") }
func (s *Store) Get(key []byte, q Query) (record.KeyValue, bool, error)   { panic("not implemented") }
func (s *Store) Scan(start, end []byte, q Query, visit func(record.KeyValue) bool) error {
	panic("not implemented")
}
func (s *Store) FindRaftIndex(logIndex uint64) (uint64, error) { panic("not implemented") }
func (s *Store) ComputeHash(ctx context.Context, atIndex uint64, prefixes membership.Prefixes) (protocol.StateHash, error) {
	panic("not implemented")
}
func (s *Store) Failed() <-chan struct{}                                   { panic("not implemented") }
func (s *Store) Err() error                                                { panic("not implemented") }
func (s *Store) Close() error                                              { panic("not implemented") }
func (s *Store) OpenExport(cursor []byte, f Filter) (*Export, error)       { panic("not implemented") }
func (e *Export) Next(ctx context.Context) ([]byte, error)                 { panic("not implemented") }
func (e *Export) RaftIndex() uint64                                        { panic("not implemented") }
func (e *Export) Close()                                                   { panic("not implemented") }
func (s *Store) OpenImport(f Filter) (*Import, error)                      { panic("not implemented") }
func (i *Import) Cursor() []byte                                           { panic("not implemented") }
func (i *Import) Add(chunk []byte) error                                   { panic("not implemented") }
func (i *Import) IsComplete() bool                                         { panic("not implemented") }
func (i *Import) Progress() (doneBytes, totalBytes int64)                  { panic("not implemented") }
func (i *Import) Install() (Position, error)                               { panic("not implemented") }
func (i *Import) Close() error                                             { panic("not implemented") }
func (s *Store) EstimateSnapshotBytes(haveLogIndex uint64, f Filter) int64 { panic("not implemented") }
