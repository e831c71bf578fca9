package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Values for Options. The defaults suit a full replica.
const (
	DefaultRetentionBytes = 400e9
	DefaultHistoryChanges = 1 << 20
	LeafRetentionBytes    = 256 << 20
	LeafHistoryChanges    = 1 << 16

	// MaxHistoryChanges is the highest Options.HistoryChanges.
	MaxHistoryChanges = 1 << 28
)

var (
	// ErrCorrupt is wrapped by every error that reports damaged or missing data.
	ErrCorrupt = datafile.ErrCorrupt
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("store is closed")
)

// These types are documented in package engine.
type (
	Position = engine.Position
	Space    = engine.Space
	Query    = engine.Query
	Filter   = engine.Filter
)

// The key spaces.
const (
	SpaceUser   = engine.SpaceUser
	SpaceSystem = engine.SpaceSystem
)

// Options configures a Store. Directory and Log are required.
type Options struct {
	FS        vfs.FS
	Directory string
	Log       *wal.Log
	// InitialMembers is the member list at Raft index 0, on founding voters only.
	InitialMembers *membership.List
	// LeafKey is the node's key if it is a leaf, and otherwise zero. See NarrowMembers.
	LeafKey identity.Key
	// FormerLeafKeys find the leaf in a list from before a rotation.
	FormerLeafKeys []identity.Key
	// InitialVersion is the cluster version that goes with InitialMembers. The default is version.Current.
	InitialVersion version.Protocol
	// RetentionBytes is the size above which the oldest log segments are removed.
	RetentionBytes int64
	// IsVoter replaces RetentionBytes by the cluster's RetentionPolicy, once that is applied. A standby sets it too.
	IsVoter bool
	// DisablesRetention keeps the whole log, whatever RetentionBytes and the free space are.
	DisablesRetention bool
	// RetainsLogThroughTerm, unless it is 0, keeps the whole log until the store applies or imports a later term.
	RetainsLogThroughTerm uint64
	// DefersMaintenance leaves every checkpoint, cleaning and retention until the caller calls StartMaintenance.
	DefersMaintenance bool
	// HistoryChanges is how many puts and deletes back a read at a past index can go.
	HistoryChanges int
	// UncomparedPath, if set, names a file that exists from the loading of value files without block checksums
	// until MarkCompared. It must be moved and deleted together with Directory.
	UncomparedPath string
	// OpenEngine replaces the default engine, for comparisons.
	OpenEngine engine.OpenFunc
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// storeCore is what every part of a Store reads: the log, the engine, the published state and the failure.
type storeCore struct {
	log           *wal.Log
	logger        *slog.Logger
	directory     *datafile.Directory
	directoryInfo vfs.FileInfo // at Open
	budget        *background.Budget

	engineMutex syncutil.RWMutex // shared by reads; exclusive for Install and Close
	engine      engine.Engine
	published   atomic.Pointer[publishedState]

	failure atomic.Pointer[error]
	failed  chan struct{}
	// lifetime ends at Close or at a failure, which is its cause.
	lifetime context.Context
	stop     context.CancelCauseFunc
}

// Store is safe for concurrent use.
type Store struct {
	storeCore
	// Each part refers only to the storeCore and to the parts above it. They are embedded for their exported methods.
	spaceManager
	retentionManager
	historyManager
	maintainer

	loadedState engine.State // of the checkpoint at Open

	// Lock order: importMutex, maintainer.maintenanceMutex, applyMutex, storeCore.engineMutex.
	// A reader must not take engineMutex twice: a waiting Install blocks the second call.
	importMutex syncutil.Mutex // guards staged and isImporting
	applyMutex  syncutil.Mutex // held while the engine is ahead of the published state

	pins        pinSet
	staged      stagedSnapshot
	isImporting bool
	uncompared  uncomparedFlag
	install     atomic.Pointer[runningInstall] // nil unless a snapshot is being installed

	clusterVersion atomic.Pointer[clusterVersionRecord]
	lastRangeSums  atomic.Pointer[rangeSums] // of the last ComputeHashSum for every key
	hashSumSlots   *semaphore.Weighted
	creationOrder  creationOrder
	projections    projection.Tracker
	leafKey        identity.Key
	formerLeafKeys []identity.Key

	goroutines sync.WaitGroup
	closeOnce  sync.Once
}

type publishedState struct {
	engine.State
	installCount uint64
	prefixIndex  membership.PrefixIndex // of the filter, which only an install changes
	publishedAt  time.Time
	writtenAt    time.Time // when LogIndex last changed
	changed      chan struct{}
}

// Open opens or creates the store and replays the committed part of the log.
// The position may then be above the log's commit index, which is synced lazily.
func Open(options Options) (*Store, error) {
	switch {
	case options.Directory == "" || options.Log == nil:
		return nil, errors.New("open store: Directory and Log are required")
	case options.RetentionBytes < 0:
		return nil, fmt.Errorf("open store: RetentionBytes is %d, expected 0 or more", options.RetentionBytes)
	case options.HistoryChanges < 0 || options.HistoryChanges > MaxHistoryChanges:
		return nil, fmt.Errorf("open store: HistoryChanges is %d, expected 0 to %d",
			options.HistoryChanges, MaxHistoryChanges)
	}
	if options.OpenEngine == nil {
		options.OpenEngine = indexstore.Open
	}
	s := &Store{
		storeCore: storeCore{
			log:    options.Log,
			logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
			failed: make(chan struct{}),
		},
		leafKey: options.LeafKey, formerLeafKeys: options.FormerLeafKeys,
	}
	s.createParts()
	s.configuredBytes = cmp.Or(options.RetentionBytes, DefaultRetentionBytes)
	s.keepsWholeLog = options.DisablesRetention
	s.retainedTerm.Store(options.RetainsLogThroughTerm)
	s.floor.isVoter = options.IsVoter
	s.hashSumSlots = semaphore.NewWeighted(maxConcurrentHashSums)
	s.maintenance.hasAdoptedLog = make(chan struct{}, 1)
	s.budget = background.NewBudget(s.isIdle)
	var err error
	if s.directory, err = datafile.OpenDirectory(cmp.Or(options.FS, vfs.Default), options.Directory); err == nil {
		s.directoryInfo, err = s.directory.FS.Stat(options.Directory)
	}
	if err == nil {
		err = s.uncompared.load(s.directory.FS, options.UncomparedPath)
	}
	if err == nil {
		s.engine, err = options.OpenEngine(engine.Options{
			Directory: s.directory, Log: s.log, HistoryChanges: cmp.Or(options.HistoryChanges, DefaultHistoryChanges),
			Budget: s.budget, GetCleaningPriority: s.getCleaningPriority, ReportMissingChecksums: s.uncompared.set,
		})
	}
	if err == nil {
		s.lifetime, s.stop = context.WithCancelCause(context.Background())
		if err = s.recoverState(options.InitialMembers, cmp.Or(options.InitialVersion, version.Current)); err == nil {
			err = s.registerMetrics(options.Registerer)
		}
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, datafile.MarkCorruption(err))
	}
	if !options.DefersMaintenance {
		s.StartMaintenance()
	}
	return s, nil
}

func (s *Store) createParts() {
	core := &s.storeCore
	s.spaceManager = spaceManager{storeCore: core}
	s.retentionManager = retentionManager{storeCore: core, space: &s.spaceManager}
	s.historyManager = historyManager{storeCore: core, space: &s.spaceManager, retention: &s.retentionManager}
	s.maintainer = maintainer{
		storeCore: core, space: &s.spaceManager, retention: &s.retentionManager, history: &s.historyManager,
	}
}

// Apply applies committed entries that are synced in the log, and skips those
// already applied. An error is fatal.
func (s *Store) Apply(entries []wal.Entry) error {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	for index := range entries {
		if err := s.applyEntry(&entries[index]); err != nil {
			return s.fail(fmt.Errorf("apply entry %d: %w", entries[index].Index, err))
		}
	}
	return nil
}

func (s *Store) applyEntry(entry *wal.Entry) error {
	current := s.published.Load()
	if entry.Index <= current.RaftIndex {
		return nil
	}
	if entry.Index != current.RaftIndex+1 && current.Filter.IsFull() {
		return fmt.Errorf("the last applied entry is %d, and a full replica cannot skip entries", current.RaftIndex)
	}
	update := engine.Update{Data: entry.Data, State: current.State, PinnedIndex: s.pins.lowest.Load()}
	update.State.RaftIndex, update.State.Term = entry.Index, entry.Term
	if len(entry.Data) > 0 {
		batch, locations, err := record.DecodeMetadata(entry.Data)
		if err != nil {
			return err
		}
		if batch.BaseLogIndex != current.LogIndex || batch.LastLogIndex < batch.BaseLogIndex {
			return fmt.Errorf("batch goes from log index %d to %d, but the store is at %d", batch.BaseLogIndex, batch.LastLogIndex, current.LogIndex)
		}
		update.Changes, update.Locations = batch.Changes, locations
		update.State.LogIndex, update.State.ClusterTime = batch.LastLogIndex, max(batch.ClusterTime, current.ClusterTime)
		if update.State.Members, err = batch.ApplyMembers(current.Members); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	}
	if err := s.engine.Apply(update); err != nil {
		return err
	}
	if err := s.updateSettings(update.Changes); err != nil {
		return err
	}
	s.creationOrder.apply(update.Changes)
	s.publish(update.State, current.installCount)
	return nil
}

func (s *Store) publish(state engine.State, installCount uint64) {
	if current := s.published.Load(); current == nil || current.Members != state.Members {
		state.Members = s.selectMembers(current, state.Members)
		s.projections.Add(state.Members) // first, so that a reader of the state finds no older projection
	}
	next := &publishedState{State: state, installCount: installCount, changed: make(chan struct{})}
	next.publishedAt = time.Now()
	next.writtenAt = next.publishedAt
	if current := s.published.Load(); current != nil && current.LogIndex == state.LogIndex {
		next.writtenAt = current.writtenAt
	}
	if current := s.published.Load(); current != nil && current.installCount == installCount {
		next.prefixIndex = current.prefixIndex
	} else {
		next.prefixIndex = state.Filter.Prefixes.BuildIndex()
	}
	if previous := s.published.Swap(next); previous != nil {
		close(previous.changed)
	}
}

// getSettledState returns a state that is at least as new as any earlier read.
func (s *Store) getSettledState() *publishedState {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	return s.published.Load()
}

// Position returns the position of the last applied entry.
func (s *storeCore) Position() Position { return s.published.Load().Position }

// GetLoadedCheckpoint returns the state from which Open has replayed the log.
func (s *Store) GetLoadedCheckpoint() engine.State { return s.loadedState }

// GetPositionAge returns the time since the last applied entry, snapshot install or Open.
func (s *storeCore) GetPositionAge() time.Duration { return time.Since(s.published.Load().publishedAt) }

// Members returns the applied member list, or nil if none is known yet.
func (s *Store) Members() *membership.List { return s.published.Load().Members }

// Filter returns what the store holds: everything, until a snapshot is installed.
func (s *storeCore) Filter() Filter { return s.published.Load().Filter }

// Prefixes returns the prefixes of Filter.
func (s *Store) Prefixes() membership.Prefixes { return s.Filter().Prefixes }

// GetPrefixIndex returns the index of Prefixes.
func (s *Store) GetPrefixIndex() membership.PrefixIndex { return s.published.Load().prefixIndex }

// Changed returns a channel that is closed at the next applied entry or installed snapshot.
func (s *Store) Changed() <-chan struct{} { return s.published.Load().changed }

// WaitForRaftIndex returns once the position's Raft index is at least index.
func (s *Store) WaitForRaftIndex(ctx context.Context, index uint64) error {
	return s.waitUntil(ctx, func(position Position) bool { return position.RaftIndex >= index })
}

// WaitForLogIndex returns once the position's log index is at least index.
func (s *Store) WaitForLogIndex(ctx context.Context, index uint64) error {
	return s.waitUntil(ctx, func(position Position) bool { return position.LogIndex >= index })
}

func (s *Store) waitUntil(ctx context.Context, isReached func(Position) bool) error {
	for {
		current := s.published.Load()
		if isReached(current.Position) {
			return nil
		}
		select {
		case <-current.changed:
		case <-s.lifetime.Done():
			return context.Cause(s.lifetime)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Failed returns a channel that is closed after an I/O failure or corruption.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns the error that closed Failed, or nil.
func (s *Store) Err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// fail latches err unless the store has already failed, and returns err.
func (s *storeCore) fail(err error) error {
	err = datafile.MarkCorruption(err)
	if s.failure.CompareAndSwap(nil, &err) {
		s.stop(err)
		close(s.failed)
	}
	return err
}

// checkOpen returns nil unless the store is closed or has failed. The engine
// stays open for as long as the caller then holds any of the store's mutexes
// except importMutex.
func (s *storeCore) checkOpen() error {
	select {
	case <-s.lifetime.Done():
		return context.Cause(s.lifetime)
	default:
		return nil
	}
}

// lockExclusively excludes maintenance, Apply and reads until unlock is called.
func (s *Store) lockExclusively() (unlock func()) {
	s.interruptMaintenance()
	s.maintenanceMutex.Lock()
	s.applyMutex.Lock()
	s.engineMutex.Lock()
	return func() {
		s.engineMutex.Unlock()
		s.applyMutex.Unlock()
		s.maintenanceMutex.Unlock()
	}
}

// Close stops the background work and releases the engine. It writes nothing.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		s.stop(ErrClosed)
		s.goroutines.Wait()
		defer s.lockExclusively()()
		err = s.engine.Close()
	})
	return err
}
