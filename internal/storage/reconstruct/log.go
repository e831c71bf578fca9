package reconstruct

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const logReadBytes = 8 << 20

// logCopier writes a dense log from the entries of a damaged one. An intact entry keeps its bytes, so the locations
// in the checkpoint stay valid. A damaged one is encoded again, and a lost one becomes a placeholder without changes.
//
//	history | baseIndex | entries that only hold values | start | entries that the store replays
type logCopier struct {
	log        *wal.Log
	report     *Report
	checkpoint indexstore.Checkpoint

	// start is the state of the new checkpoint. Its LogIndex is 0 until an entry shows it.
	start     engine.State
	baseIndex uint64
	// startsAtFirstEntry is set if the checkpoint has no position, so that the first entry decides baseIndex and start.
	startsAtFirstEntry bool
	hasDamagedKeyFile  bool
	hasBegun           bool

	lastIndex, lastTerm uint64
	logIndex            uint64 // after the last batch, or 0 if that is unknown
	// pending is the last placeholder, and the entries without a batch after it. The next batch shows its log indexes.
	pending []wal.Entry

	lostRanges  []wal.Range
	damagedData map[uint64][]byte   // by Raft index
	lostValues  map[uint64]lostKeys // by Raft index
}

func newLogCopier(log *wal.Log, checkpoint indexstore.Checkpoint, report *Report) *logCopier {
	return &logCopier{
		log: log, report: report, checkpoint: checkpoint, start: checkpoint.State, baseIndex: checkpoint.ReleasedIndex,
		startsAtFirstEntry: checkpoint.State.RaftIndex == 0,
		damagedData:        map[uint64][]byte{}, lostValues: map[uint64]lostKeys{},
	}
}

// chooseStart replays the whole live log if a key file is damaged, which restores each key that this log has written.
func (c *logCopier) chooseStart(directory *datafile.Directory, logDirectory string) error {
	for _, file := range c.checkpoint.KeyFiles {
		isIntact, err := directory.ReadIntactKeys(file, func([]datafile.Change) error { return nil })
		if err != nil {
			return err
		}
		c.hasDamagedKeyFile = c.hasDamagedKeyFile || !isIntact
	}
	baseIndex, isKnown := wal.ReadBaseIndex(directory.FS, logDirectory)
	if c.hasDamagedKeyFile && isKnown && !c.report.WasRepairing && baseIndex < c.start.RaftIndex {
		c.baseIndex = min(c.baseIndex, baseIndex)
		c.start.RaftIndex, c.start.LogIndex = c.baseIndex, 0
	}
	return nil
}

func (c *logCopier) copyEntries(ctx context.Context, fileSystem vfs.FS, logDirectory string) (err error) {
	position := c.checkpoint.State.Position
	requiredIndex := c.checkpoint.ReplayThrough
	addEntry := func(entry wal.Entry, isIntact bool) error {
		// A segment from before an install may end with entries that the cluster has replaced.
		if isStale := isIntact && entry.Index > position.RaftIndex && entry.Term < position.Term; isStale {
			return nil
		}
		requiredIndex = max(requiredIndex, entry.Index)
		if !isIntact && !c.encodeIntactValues(&entry) {
			return nil
		}
		return cmp.Or(ctx.Err(), c.addEntry(entry))
	}
	if c.report.MayLackTail, err = wal.ScanDamagedLog(fileSystem, logDirectory, c.baseIndex, addEntry); err != nil {
		return err
	}
	if err := c.begin(c.baseIndex+1, position.Term); err != nil {
		return err
	}
	c.report.MayLackTail = c.report.MayLackTail || c.lastIndex < requiredIndex
	if err := c.addPlaceholders(position.RaftIndex, position.Term); err != nil {
		return err
	}
	c.start.LogIndex = cmp.Or(c.start.LogIndex, position.LogIndex, record.InitialLogIndex)
	if len(c.pending) > 0 {
		c.report.MayLackTail = c.report.MayLackTail || c.pending[0].Index > position.RaftIndex
		if err := c.endGap(max(c.logIndex, position.LogIndex)); err != nil {
			return err
		}
	}
	c.logIndex = max(c.logIndex, c.start.LogIndex)
	if (c.startsAtFirstEntry || c.hasDamagedKeyFile) && c.start.RaftIndex > 0 {
		unknown := Range{First: record.InitialLogIndex + 1, Last: c.start.LogIndex}
		c.report.Writes = slices.Insert(c.report.Writes, 0, unknown)
	}
	return c.log.Sync()
}

// encodeIntactValues replaces the batch of the damaged entry. It reports false if the metadata is damaged.
func (c *logCopier) encodeIntactValues(entry *wal.Entry) bool {
	data := slices.Clone(entry.Data)
	c.damagedData[entry.Index] = data
	batch, locations, err := record.DecodeMetadata(data)
	if err != nil {
		return false
	}
	var changes []record.Change
	lost := lostKeys{}
	for index, change := range batch.Changes {
		var isIntact bool
		change.Value, isIntact = decodeValue(data, datafile.Location{ValueLocation: locations[index]})
		lost.update(&change, !isIntact)
		if isIntact {
			changes = append(changes, change)
		} else if replacement, hasReplacement := replaceDamagedChange(change); hasReplacement {
			changes = append(changes, replacement)
		} else if change.Kind == record.KindEvent && !c.report.IncompleteEntries[entry.Index] {
			c.report.IncompleteEntries[entry.Index] = true
			c.report.Events = append(c.report.Events, Range{First: batch.BaseLogIndex + 1, Last: batch.LastLogIndex})
		}
	}
	batch.Changes = changes
	c.lostValues[entry.Index] = lost
	entry.Control, entry.Data = nil, batch.Encode()
	return true
}

// begin makes the entries through baseIndex the history. firstIndex and firstTerm are those of the first entry.
func (c *logCopier) begin(firstIndex, firstTerm uint64) error {
	if c.hasBegun {
		return nil
	}
	if c.startsAtFirstEntry && firstIndex > 1 {
		c.baseIndex, c.start.RaftIndex, c.start.LogIndex = firstIndex-1, firstIndex-1, 0
	}
	if c.start.RaftIndex == 0 {
		c.start.Term, c.start.LogIndex = 0, record.InitialLogIndex
	} else if c.start.RaftIndex != c.checkpoint.State.RaftIndex {
		c.start.Term = firstTerm
	}
	c.hasBegun, c.lastIndex = true, c.baseIndex
	if c.baseIndex == c.start.RaftIndex {
		c.lastTerm, c.logIndex = c.start.Term, c.start.LogIndex
	}
	return c.log.ResetKeepingHistory(c.baseIndex, c.lastTerm, c.start.Filter.Append(nil))
}

func (c *logCopier) addEntry(entry wal.Entry) error {
	if err := c.begin(entry.Index, max(entry.Term, 1)); err != nil {
		return err
	}
	if err := c.addPlaceholders(entry.Index-1, c.lastTerm); err != nil {
		return err
	}
	entry.Term = max(entry.Term, c.lastTerm, 1)
	c.lastIndex, c.lastTerm = entry.Index, entry.Term
	if len(entry.Data) == 0 && len(c.pending) > 0 {
		c.pending = append(c.pending, entry)
		return nil
	}
	if len(entry.Data) > 0 {
		header, err := record.DecodeHeader(entry.Data)
		if err != nil {
			return fmt.Errorf("decode entry %d: %w", entry.Index, err)
		}
		c.start.LogIndex = cmp.Or(c.start.LogIndex, header.BaseLogIndex)
		if err := c.endGap(header.BaseLogIndex); err != nil {
			return err
		}
		c.logIndex = header.LastLogIndex
	}
	if entry.Index == c.start.RaftIndex {
		c.logIndex = c.start.LogIndex
	}
	return c.appendEntries(entry)
}

// addPlaceholders fills the log through throughIndex.
func (c *logCopier) addPlaceholders(throughIndex, term uint64) error {
	if throughIndex > c.lastIndex {
		c.lostRanges = append(c.lostRanges, wal.Range{AfterIndex: c.lastIndex, ThroughIndex: throughIndex})
	}
	for c.lastIndex < throughIndex {
		if err := c.appendEntries(c.pending...); err != nil {
			return err
		}
		c.lastIndex, c.lastTerm = c.lastIndex+1, max(c.lastTerm, term, 1)
		c.pending = []wal.Entry{{Index: c.lastIndex, Term: c.lastTerm}}
	}
	return nil
}

// endGap appends the pending entries, after which the log is at nextLogIndex.
func (c *logCopier) endGap(nextLogIndex uint64) error {
	if len(c.pending) == 0 {
		return nil
	}
	placeholder := &c.pending[0]
	lost := Range{First: max(c.logIndex, record.InitialLogIndex) + 1, Last: nextLogIndex}
	if placeholder.Index > c.start.RaftIndex {
		c.report.Writes = append(c.report.Writes, lost)
		// The store requires that each batch begins where the last one ended.
		skip := record.Batch{BaseLogIndex: max(c.logIndex, c.start.LogIndex), LastLogIndex: nextLogIndex}
		placeholder.Data, c.report.IncompleteEntries[placeholder.Index] = skip.Encode(), true
	} else if lost.First <= lost.Last {
		c.report.Events = append(c.report.Events, lost)
	}
	entries := c.pending
	c.pending, c.logIndex = nil, nextLogIndex
	return c.appendEntries(entries...)
}

func (c *logCopier) appendEntries(entries ...wal.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	return c.log.Append(entries, wal.HardState{Term: last.Term, Commit: last.Index})
}

// hasOriginalBytes reports whether the copy has the entry at raftIndex unchanged.
func (c *logCopier) hasOriginalBytes(raftIndex uint64) bool {
	isLost := slices.ContainsFunc(c.lostRanges, func(lost wal.Range) bool {
		return lost.AfterIndex < raftIndex && raftIndex <= lost.ThroughIndex
	})
	return raftIndex > c.baseIndex && !isLost && c.damagedData[raftIndex] == nil
}

// replayLosses turns lost, the lost keys of the new checkpoint, into those at the end of the log.
func (c *logCopier) replayLosses(ctx context.Context, lost lostKeys) error {
	for from := c.start.RaftIndex + 1; from <= c.lastIndex && len(lost)+len(c.lostValues) > 0; {
		entries, err := c.log.Read(from, c.lastIndex, logReadBytes)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, entry := range entries {
			if from = entry.Index + 1; len(entry.Data) == 0 {
				continue
			}
			batch, _, err := record.DecodeMetadata(entry.Data)
			if err != nil {
				return fmt.Errorf("decode entry %d: %w", entry.Index, err)
			}
			for index := range batch.Changes {
				lost.update(&batch.Changes[index], false)
			}
			maps.Copy(lost, c.lostValues[entry.Index])
		}
	}
	return nil
}
