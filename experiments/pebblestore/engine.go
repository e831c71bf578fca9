// Package pebblestore is a store engine on Pebble. Pebble's own write-ahead log
// is off: each batch carries the applied state, and the store replays its log
// from whatever was flushed. A read at a past index uses a Pebble snapshot plus
// the log entries since that snapshot.
//
// It lost to package indexstore; see journal/state-engine.md and the command in compare.
package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// The manifest holds the generation number of the current database, which each install raises.
//
//	key:   space (1 byte) | key
//	value: CreateIndex | ModIndex | version | lease | value
const (
	manifestName    = "PEBBLE"
	directoryPrefix = "pebble-"

	// Each of the last denseViewCount entries has a view. Older views are thinned
	// to one in sparseViewChanges changes, because snapshots slow compactions.
	denseViewCount    = 256
	sparseViewChanges = 4096
)

var stateKey = []byte{0xff}

type view struct {
	engine.Position
	changeCount int // user changes since the database was opened
	snapshot    *pebble.Snapshot
}

type pebbleEngine struct {
	engine.Options
	generation uint64
	database   *pebble.DB
	recovered  engine.State

	mutex         sync.RWMutex // guards the fields below
	views         []view       // oldest first; the last is current
	releasedIndex uint64
}

// Open opens the engine.
func Open(options engine.Options) (engine.Engine, error) {
	e := &pebbleEngine{Options: options}
	err := e.Directory.ReadManifest(manifestName, func(decoder *wire.Decoder) { e.generation = decoder.ReadUint() })
	if err == nil && e.generation > 0 {
		if e.database, err = e.openDatabase(e.generation); err == nil {
			err = e.loadState()
		}
	}
	if err != nil {
		return nil, errors.Join(markCorruption(err), e.Close())
	}
	return e, nil
}

func markCorruption(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", datafile.ErrCorrupt, err)
	}
	return err
}

func (e *pebbleEngine) getPath(generation uint64) string {
	return e.Directory.FS.PathJoin(e.Directory.Path, fmt.Sprint(directoryPrefix, generation))
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (e *pebbleEngine) openDatabase(generation uint64) (*pebble.DB, error) {
	// The history size tells a leaf (8 MiB memtables) from a full replica (128 MiB).
	memTableBytes := uint64(min(max(e.HistoryChanges*128, 1<<20), 128<<20))
	options := &pebble.Options{
		FS: e.Directory.FS, Logger: quietLogger{pebble.DefaultLogger}, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest,
		CacheSize: 6 * int64(memTableBytes), MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 24, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 6 },
		EventListener:              &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the default exits
	}
	options.TargetFileSizes[0], options.Levels[0].FilterPolicy = 8<<20, bloom.FilterPolicy(10)
	return pebble.Open(e.getPath(generation), options)
}

// loadState reads the flushed state and removes the other generations.
func (e *pebbleEngine) loadState() error {
	encoded, closer, err := e.database.Get(stateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("%w: %s has no applied state", datafile.ErrCorrupt, e.getPath(e.generation))
	} else if err != nil {
		return err
	}
	decoder := wire.NewDecoder(encoded)
	e.recovered = engine.ReadState(decoder)
	e.views, e.releasedIndex = []view{{e.recovered.Position, 0, e.database.NewSnapshot()}}, e.recovered.RaftIndex
	names, err := e.Directory.FS.List(e.Directory.Path)
	for _, name := range names {
		if path := e.Directory.FS.PathJoin(e.Directory.Path, name); strings.HasPrefix(name, directoryPrefix) && path != e.getPath(e.generation) {
			err = errors.Join(err, e.Directory.FS.RemoveAll(path))
		}
	}
	return errors.Join(err, decoder.Finish(), closer.Close())
}

func (e *pebbleEngine) GetRecoveryPoint() (engine.State, uint64) {
	return e.recovered, e.recovered.RaftIndex
}

func encodeKey(space engine.Space, key []byte) []byte {
	return append(append(make([]byte, 0, len(key)+1), byte(space)), key...)
}

// commitChanges writes changes and state atomically, and returns the number of user changes.
func commitChanges(database *pebble.DB, changes []record.Change, state engine.State) (userCount int, err error) {
	batch := database.NewBatch()
	defer batch.Close()
	var value []byte
	for index := range changes {
		change := &changes[index]
		key := encodeKey(engine.GetSpace(change.Kind), change.Key)
		switch change.Kind {
		case record.KindPut, record.KindSystemPut:
			value = wire.AppendUint(wire.AppendUint(wire.AppendUint(value[:0], change.CreateIndex), change.ModIndex), change.Version)
			value = append(wire.AppendInt(value, change.Lease), change.Value...)
			err = errors.Join(err, batch.Set(key, value, nil))
		case record.KindDelete, record.KindSystemDelete:
			err = errors.Join(err, batch.Delete(key, nil))
		}
		if change.Kind == record.KindPut || change.Kind == record.KindDelete {
			userCount++
		}
	}
	return userCount, errors.Join(err, batch.Set(stateKey, state.Append(nil), nil), batch.Commit(pebble.NoSync))
}

func (e *pebbleEngine) Apply(update engine.Update) (err error) {
	batch := &record.Batch{}
	if len(update.Data) > 0 {
		if batch, err = record.Decode(update.Data); err != nil {
			return err
		}
	}
	userCount, err := commitChanges(e.database, batch.Changes, update.State)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previousCount := e.views[len(e.views)-1].changeCount
	e.views = append(e.views, view{update.State.Position, previousCount + userCount, e.database.NewSnapshot()})
	if index := len(e.views) - denseViewCount; index > 0 && e.views[index].changeCount-e.views[index-1].changeCount < sparseViewChanges {
		e.dropView(index)
	}
	for len(e.views) > 2 {
		limit := e.HistoryChanges
		if update.PinnedIndex != 0 && update.PinnedIndex < e.views[1].LogIndex {
			limit *= engine.PinnedHistoryFactor
		}
		if previousCount-e.views[1].changeCount < limit {
			break
		}
		e.dropView(0)
	}
	return nil
}

func (e *pebbleEngine) dropView(index int) {
	_ = e.views[index].snapshot.Close() // never fails
	e.views = slices.Delete(e.views, index, index+1)
}

func (e *pebbleEngine) Install(snapshot engine.Snapshot) error {
	generation := e.generation + 1
	if err := e.Directory.FS.RemoveAll(e.getPath(generation)); err != nil {
		return err
	}
	database, err := e.openDatabase(generation)
	if err != nil {
		return err
	}
	if err = e.copySnapshot(database, snapshot); err == nil {
		err = e.Directory.WriteManifest(manifestName, wire.AppendUint(nil, generation))
	}
	if err != nil {
		return errors.Join(err, database.Close())
	}
	err = e.Close()
	e.generation, e.database = generation, database
	return errors.Join(err, e.loadState())
}

func (e *pebbleEngine) copySnapshot(database *pebble.DB, snapshot engine.Snapshot) error {
	values := e.Directory.NewValueReader(e.Log)
	defer values.Close()
	if err := values.Add(snapshot.ValueFiles); err != nil {
		return err
	}
	err := e.Directory.ReadKeys(snapshot.KeyFiles, func(staged []datafile.Change) (err error) {
		changes := make([]record.Change, len(staged))
		for index := range staged {
			changes[index] = staged[index].Change
			if changes[index].Value, err = values.Read(staged[index].Location); err != nil {
				return err
			}
		}
		_, err = commitChanges(database, changes, snapshot.State)
		return err
	})
	if err != nil {
		return err
	}
	_, err = commitChanges(database, nil, snapshot.State)
	return errors.Join(err, database.Flush(), disk.SyncDirectory(e.Directory.FS, e.Directory.Path))
}

func (e *pebbleEngine) Maintain(_ context.Context, releaseThrough uint64) error {
	if releaseThrough <= e.GetStatistics().ReleasedIndex {
		return nil
	}
	if err := e.database.Flush(); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.views[0].RaftIndex < releaseThrough {
		e.dropView(0)
	}
	e.releasedIndex = releaseThrough
	return nil
}

// TrimHistory does nothing, because this engine copies no values out of the log.
func (*pebbleEngine) TrimHistory(uint64) {}

// CanReleaseWithin returns true, because this engine copies no values out of the log.
func (*pebbleEngine) CanReleaseWithin(uint64, int64) bool { return true }

func (e *pebbleEngine) GetStatistics() engine.Statistics {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if len(e.views) == 0 { // during the store's recovery
		return engine.Statistics{ReleasedIndex: e.recovered.RaftIndex}
	}
	return engine.Statistics{ReleasedIndex: e.releasedIndex, OldestIndex: e.views[0].LogIndex}
}

func (e *pebbleEngine) ListFiles() []datafile.File { return nil }

func (e *pebbleEngine) Close() error {
	for len(e.views) > 0 {
		e.dropView(len(e.views) - 1)
	}
	if e.database == nil {
		return nil
	}
	return e.database.Close()
}
