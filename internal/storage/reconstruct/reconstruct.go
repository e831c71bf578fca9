// Package reconstruct makes an intact copy of a damaged full replica that no peer can replace.
//
// Promises:
//   - The source does not change.
//   - The copy has no damaged value. A key whose last value is damaged is absent, and never has an older value.
//   - The Report names everything that the copy lacks. If it names nothing, the copy has the state of the source.
//
// A batch has one checksum for its metadata and one for each block of values. So damage to a value costs only the
// keys in that block, and only if no later write replaces them. Damage to the metadata costs the entry.
package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Directories are those of one replica.
type Directories struct{ Log, State string }

// Range holds the log indexes from First through Last. It is empty if its entries advanced no log index.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Report describes what a copy lacks.
type Report struct {
	// Keys and SystemKeys have a damaged last value. The copy lacks the former, and may have older values of the latter.
	Keys, SystemKeys [][]byte
	// Writes are the ranges whose changes and events may be missing.
	Writes []Range
	// Events are further ranges whose events are missing.
	Events []Range
	// MayLackTail means that the log is damaged after its last entry.
	MayLackTail bool
	// WasRepairing means that the copy is of a former state, which may have been wrong with valid checksums.
	WasRepairing bool
	// IncompleteEntries has the Raft indexes of the copied batches that lack some of their events.
	IncompleteEntries map[uint64]bool
}

// Copy writes the intact content of source to the new directories of target. It uses hard links where it can,
// but writes the live log again. scratchDirectory is for further links.
func Copy(
	ctx context.Context, fileSystem vfs.FS, source, target Directories, scratchDirectory string,
) (*Report, error) {
	report := &Report{WasRepairing: store.HasFormerState(fileSystem, source.State), IncompleteEntries: map[uint64]bool{}}
	if err := linkReplica(ctx, fileSystem, source, target, scratchDirectory); err != nil {
		return nil, fmt.Errorf("copy the damaged files: %w", err)
	}
	directory, err := datafile.OpenDirectory(fileSystem, target.State)
	if err != nil {
		return nil, err
	}
	checkpoint, err := indexstore.ReadCheckpoint(directory)
	if err != nil && !errors.Is(err, datafile.ErrCorrupt) {
		return nil, err
	} else if err != nil {
		checkpoint = indexstore.Checkpoint{}
	}
	checkpoint.State.Filter = store.Filter{Prefixes: membership.AllPrefixes, IncludeSystem: true}
	logOptions := wal.Options{FS: fileSystem, Directory: target.Log}
	if err := wal.BeginRepair(logOptions, checkpoint.State.Filter.Append(nil), nil); err != nil {
		return nil, err
	}
	log, err := wal.Open(logOptions)
	if err != nil {
		return nil, err
	}
	copier := newLogCopier(log, checkpoint, report)
	err = copier.chooseStart(directory, scratchDirectory)
	if err == nil {
		err = copier.copyEntries(ctx, fileSystem, scratchDirectory)
	}
	lost := lostKeys{}
	if err == nil {
		err = copyCheckpoint(ctx, directory, copier, lost)
	}
	if err == nil {
		err = copier.replayLosses(ctx, lost)
	}
	for _, key := range slices.SortedFunc(maps.Keys(lost), compareKeys) {
		if key.isSystem {
			report.SystemKeys = append(report.SystemKeys, []byte(key.name))
		} else {
			report.Keys = append(report.Keys, []byte(key.name))
		}
	}
	return report, errors.Join(err, log.Close())
}

type spacedKey struct {
	name     string
	isSystem bool
}

func compareKeys(first, second spacedKey) int { return cmp.Compare(first.name, second.name) }

// lostKeys is the set of the keys whose last value so far is damaged.
type lostKeys map[spacedKey]bool

func (l lostKeys) update(change *record.Change, isDamaged bool) {
	key := spacedKey{name: string(change.Key), isSystem: change.Kind.IsSystem()}
	switch {
	case change.Kind == record.KindEvent:
	case isDamaged:
		l[key] = true
	default:
		delete(l, key)
	}
}

// decodeValue returns the value at location in the unverified batch data.
func decodeValue(data []byte, location datafile.Location) (value []byte, isIntact bool) {
	if location.Length == 0 {
		return nil, true
	}
	if uint64(location.BlockOffset)+uint64(location.BlockLength) > uint64(len(data)) {
		return nil, false
	}
	if location.BlockChecksum != 0 && location.BlockChecksum != datafile.FindBlockChecksum(data, location.ValueLocation) {
		return nil, false
	}
	content, err := record.DecodeBlock(nil, data[location.BlockOffset:][:location.BlockLength])
	if err == nil {
		value, err = location.Slice(content)
	}
	return value, err == nil
}

// replaceDamagedChange returns what the copy has in place of change, whose value is damaged.
func replaceDamagedChange(change record.Change) (replacement record.Change, hasReplacement bool) {
	// A system key keeps its older value, because an older record of a lease keeps the lease's keys.
	deleted := record.KeyValue{Key: change.Key, ModIndex: change.ModIndex}
	return record.Change{Kind: record.KindDelete, KeyValue: deleted}, change.Kind == record.KindPut
}
