package indexstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	// ManifestName is the file that commits a checkpoint.
	ManifestName = "CHECKPOINT"

	// Replay costs at most about 1 µs per change and per KiB, plus these amounts per
	// entry and per new key. A checkpoint is due when that exceeds minReplayCost plus a
	// share of the key count, so both the restart time and the cost per write are bounded.
	insertReplayCost  = 2
	entryReplayCost   = 2
	minReplayCost     = 500_000
	keysPerReplayCost = 4
	// maxReplayFactor times that cost ends the pauses of background work.
	maxReplayFactor = 2

	// Cleaning runs for this many times the duration of a checkpoint before another interrupts it.
	// Under a bulk load, each checkpoint would otherwise end with the next one due.
	cleaningToCheckpointRatio = 3

	// stepSize is the number of keys handled under one acquisition of the lock.
	stepSize = 512
)

// Checkpoint is the manifest:
//
//	state | replay through | released index | key files | value files
//
// The key files are a scan of the index that began at State and ran while
// entries were applied, so they are consistent only after the log is replayed
// from State through ReplayThrough. No location in them is at or below ReleasedIndex.
type Checkpoint struct {
	engine.Snapshot
	ReplayThrough, ReleasedIndex uint64
}

func (c *Checkpoint) encode() []byte {
	buffer := wire.AppendUint(wire.AppendUint(c.State.Append(nil), c.ReplayThrough), c.ReleasedIndex)
	return datafile.AppendFiles(datafile.AppendFiles(buffer, c.KeyFiles), c.ValueFiles)
}

func (c *Checkpoint) read(decoder *wire.Decoder) {
	c.State, c.ReplayThrough, c.ReleasedIndex = engine.ReadState(decoder), decoder.ReadUint(), decoder.ReadUint()
	c.KeyFiles, c.ValueFiles = datafile.ReadFiles(decoder), datafile.ReadFiles(decoder)
}

// ReadCheckpoint returns the checkpoint in directory without loading its keys, or the zero value if it has none.
func ReadCheckpoint(directory *datafile.Directory) (stored Checkpoint, err error) {
	err = directory.ReadManifest(ManifestName, stored.read)
	return stored, err
}

// WriteCheckpoint atomically replaces the checkpoint in directory.
func WriteCheckpoint(directory *datafile.Directory, next Checkpoint) error {
	return directory.WriteManifest(ManifestName, next.encode())
}

// Maintain is the only writer of checkpoint and valueFiles besides Install, so it reads them without the lock.
func (e *indexEngine) Maintain(ctx context.Context, releaseThrough uint64) error {
	if !e.isCheckpointDue() && releaseThrough <= e.checkpoint.ReleasedIndex && !e.Directory.NeedsSpace.Load() {
		return nil
	}
	e.pacing.stepStartTime = time.Now()
	emptiedFiles, err := e.clean(ctx, releaseThrough)
	if err != nil {
		return fmt.Errorf("copy live values: %w", err)
	}
	if len(emptiedFiles) == 0 && e.Directory.NeedsSpace.Load() {
		return nil
	}
	return e.writeCheckpoint(ctx, releaseThrough, emptiedFiles)
}

func (e *indexEngine) isCheckpointDue() bool {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.replayCost > e.getDueReplayCostLocked()
}

func (e *indexEngine) getDueReplayCostLocked() int64 {
	return minReplayCost + e.index.GetKeyCount()/keysPerReplayCost
}

// writeCheckpoint requires that the index no longer refers to emptiedFiles or
// to the log through releaseThrough.
func (e *indexEngine) writeCheckpoint(ctx context.Context, releaseThrough uint64, emptiedFiles []datafile.File) (err error) {
	defer func(start time.Time) {
		e.nextInterruptionTime = time.Now().Add(cleaningToCheckpointRatio * time.Since(start))
	}(time.Now())
	next := Checkpoint{ReleasedIndex: max(releaseThrough, e.checkpoint.ReleasedIndex)}
	next.ValueFiles = datafile.SubtractFiles(e.valueFiles, emptiedFiles)
	e.mutex.RLock()
	next.State = e.state
	coveredCost := e.replayCost
	e.mutex.RUnlock()
	if next.KeyFiles, err = e.writeKeyFiles(ctx); err != nil {
		return fmt.Errorf("write checkpoint: %w", err)
	}
	e.mutex.RLock()
	next.ReplayThrough = e.state.RaftIndex
	e.mutex.RUnlock()
	if err := e.Log.Sync(); err != nil { // a leaf applies entries that have no changes without a sync
		return fmt.Errorf("sync the log for a checkpoint: %w", err)
	}
	if err := WriteCheckpoint(e.Directory, next); err != nil {
		// Either manifest may survive, so no file can be removed. %v hides a full
		// disk from the store, which makes this error fatal.
		return fmt.Errorf("commit checkpoint: %v", err) //nolint:errorlint // see above
	}
	obsoleteFiles := slices.Concat(e.checkpoint.KeyFiles, emptiedFiles)
	e.valuesMutex.Lock()
	e.values.Drop(emptiedFiles)
	e.valuesMutex.Unlock()
	e.mutex.Lock()
	e.checkpoint, e.valueFiles = next, next.ValueFiles
	e.replayCost -= coveredCost
	e.checkpointCount++
	e.mutex.Unlock()
	for _, file := range obsoleteFiles {
		err = errors.Join(err, e.Directory.Remove(ctx, file))
	}
	return err
}

// writeKeyFiles writes the current version of every key in order. It leaves no file after an error.
func (e *indexEngine) writeKeyFiles(ctx context.Context) (files []datafile.File, err error) {
	writer := e.Directory.NewWriter()
	defer func() {
		if err != nil {
			writer.Abort()
			for _, file := range files {
				_ = e.Directory.Remove(ctx, file) // otherwise removed at the next start
			}
		}
	}()
	for _, space := range []engine.Space{engine.SpaceUser, engine.SpaceSystem} {
		query := engine.Query{Space: space, KeysOnly: true, ReusesKeys: true}
		request := engine.PageRequest{Query: query, MaxItems: stepSize, MaxBytes: 1 << 20}
		for hasMore := true; hasMore; {
			page, err := e.ReadPage(request)
			if err == nil {
				err = writer.WriteKeys(page.Items)
			}
			if err == nil && writer.IsFull() {
				files, err = writer.Finish(files)
			}
			if err == nil {
				err = e.pause(ctx)
			}
			if err != nil {
				return files, err
			}
			hasMore = request.Advance(page)
		}
	}
	return writer.Finish(files)
}
