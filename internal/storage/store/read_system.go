package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// systemReplayBytes is how much of the log ReadSystem holds in memory at once.
const systemReplayBytes = 4 << 20

var errSystemReadInterrupted = protocol.Errorf(protocol.CodeUnavailable,
	"a snapshot install or retention removed the log entries that were applied during the read")

// SystemRange selects the system keys that start with Prefix.
type SystemRange struct {
	Prefix   []byte
	KeysOnly bool
	// Filter, if set, omits the keys for which it returns false.
	Filter func(record.KeyValue) bool
}

func (r *SystemRange) includes(item record.KeyValue) bool { return r.Filter == nil || r.Filter(item) }

// ReadSystem returns the keys of each range, in key order, and the one position that all of them reflect.
//
// The system space has no history, so each page of a scan shows a later state. A key that no entry changed during
// the scan is the same in all of those states. Every other key takes its last change from the log. So the read
// neither blocks Apply nor repeats under load.
func (s *Store) ReadSystem(ranges ...SystemRange) ([][]record.KeyValue, Position, error) {
	return s.readSystem(ranges, s.Scan)
}

// ReadSystemWith is ReadSystem through scan, which wraps the Scan of this store to bound the read.
func (s *Store) ReadSystemWith(scan scanFunc, ranges ...SystemRange) ([][]record.KeyValue, Position, error) {
	return s.readSystem(ranges, scan)
}

type scanFunc func(start, end []byte, query Query, visit func(record.KeyValue) bool) error

func (s *Store) readSystem(ranges []SystemRange, scan scanFunc) ([][]record.KeyValue, Position, error) {
	before := s.published.Load()
	results := make([][]record.KeyValue, len(ranges))
	for index, selected := range ranges {
		query := Query{Space: SpaceSystem, KeysOnly: selected.KeysOnly}
		err := scan(selected.Prefix, membership.GetPrefixEnd(selected.Prefix), query, func(item record.KeyValue) bool {
			if selected.includes(item) {
				results[index] = record.AppendKeyValue(results[index], item)
			}
			return true
		})
		if err != nil {
			return nil, Position{}, err
		}
	}
	after := s.getSettledState()
	changes := make([]changesByKey, len(ranges))
	for next := before.RaftIndex + 1; next <= after.RaftIndex; {
		entries, err := s.readAppliedEntries(next, after.RaftIndex, before.installCount)
		if err != nil {
			return nil, Position{}, err
		}
		for _, entry := range entries {
			if err := collectSystemChanges(entry.Data, ranges, changes); err != nil {
				return nil, Position{}, s.fail(fmt.Errorf("decode entry %d: %w", entry.Index, err))
			}
		}
		next += uint64(len(entries))
	}
	for index := range results {
		results[index] = changes[index].applyTo(results[index])
	}
	return results, after.Position, nil
}

// readAppliedEntries returns at least one entry, unless a snapshot was installed since installCount was read.
func (s *Store) readAppliedEntries(from, through, installCount uint64) ([]wal.Entry, error) {
	s.engineMutex.RLock() // an install would reset the log
	defer s.engineMutex.RUnlock()
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	if s.published.Load().installCount != installCount {
		return nil, errSystemReadInterrupted
	}
	entries, err := s.readLog(from, through, systemReplayBytes)
	if errors.Is(err, wal.ErrCompacted) || (err == nil && len(entries) == 0) {
		return nil, errSystemReadInterrupted
	}
	return entries, err
}

// changesByKey holds the last change of each key.
type changesByKey map[string]record.Change

// collectSystemChanges adds the changes of the batch in data that ranges[i] selects to changes[i].
func collectSystemChanges(data []byte, ranges []SystemRange, changes []changesByKey) error {
	if len(data) == 0 {
		return nil
	}
	batch, _, err := record.DecodeMetadata(data)
	if err != nil {
		return err
	}
	for index, selected := range ranges {
		isSelected := func(change record.Change) bool {
			return change.Kind.IsSystem() && bytes.HasPrefix(change.Key, selected.Prefix)
		}
		if !slices.ContainsFunc(batch.Changes, isSelected) {
			continue
		}
		source := batch
		if !selected.KeysOnly {
			if source, err = record.Decode(data); err != nil {
				return err
			}
		}
		if changes[index] == nil {
			changes[index] = changesByKey{}
		}
		for _, change := range source.Changes {
			if isSelected(change) {
				// A copy does not retain the batch.
				change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
				if change.Kind == record.KindSystemPut && !selected.includes(change.KeyValue) {
					change.Kind = record.KindSystemDelete
				}
				changes[index][string(change.Key)] = change
			}
		}
	}
	return nil
}

// applyTo returns the sorted items with the changes applied.
func (c changesByKey) applyTo(items []record.KeyValue) []record.KeyValue {
	if len(c) == 0 {
		return items
	}
	items = slices.DeleteFunc(items, func(item record.KeyValue) bool {
		_, isChanged := c[string(item.Key)]
		return isChanged
	})
	for _, change := range c {
		if change.Kind == record.KindSystemPut {
			items = append(items, change.KeyValue)
		}
	}
	slices.SortFunc(items, func(a, b record.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return items
}
