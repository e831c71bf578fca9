package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The tail of a backup is the entries of a stopped node that it did not know to be committed. Nothing on one disk
// tells an acknowledged tail from one that a later leader has replaced. So a restore, which has no better source,
// applies the tail, and a combination with another history takes only the part that this history confirms.

// maxTailRecordBytes holds a batch of 32 MiB.
const maxTailRecordBytes = 40 << 20

// addTailEntry checks that encoded is the next entry after the snapshot, and adds it to the summary.
func (c *fileContent) addTailEntry(encoded []byte) (wal.Entry, error) {
	entry, err := wire.Decode(encoded, wal.ReadEntry)
	end := &c.events.snapshot
	isNext := c.events.raftIndex == end.RaftIndex && entry.Index == end.RaftIndex+1 && entry.Term >= end.Term
	if err == nil && !isNext {
		err = fmt.Errorf("entry %d of term %d does not follow it", entry.Index, entry.Term)
	}
	if err == nil && len(entry.Data) > 0 {
		err = c.addTailBatch(entry.Data)
	}
	if err == nil {
		end.RaftIndex, end.Term = entry.Index, entry.Term
		err = c.events.addEntry(entry)
	}
	if err != nil {
		return wal.Entry{}, fmt.Errorf("%w: the tail after entry %d: %w", ErrInvalid, c.events.raftIndex, err)
	}
	return entry, nil
}

func (c *fileContent) addTailBatch(data []byte) error {
	batch, _, err := record.DecodeMetadata(data)
	if err != nil {
		return err
	}
	end := &c.events.snapshot
	if batch.BaseLogIndex != end.LogIndex {
		return fmt.Errorf("a batch starts at log index %d, expected %d", batch.BaseLogIndex, end.LogIndex)
	}
	end.LogIndex = batch.LastLogIndex
	c.tailMembers, err = batch.ApplyMembers(cmp.Or(c.tailMembers, c.chunks.last.Members))
	return err
}

// saveTail ends the events section, and writes the entries after the applied one.
func (r *Replica) saveTail(writer *fileWriter) error {
	if err := writer.writeRecord(nil); err != nil {
		return err
	}
	lastIndex, _ := r.Log.Last()
	for index := r.Store.Position().RaftIndex; index < lastIndex; {
		entries, err := r.Log.Read(index+1, lastIndex, logReadBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			encoded := append(entry.AppendPrefix(nil), entry.Data...)
			if _, err := writer.addTailEntry(encoded); err != nil {
				return err
			}
			if err := writer.writeRecord(encoded); err != nil {
				return err
			}
			index = entry.Index
		}
	}
	return nil
}

// exportConfirmedTail passes add the events of those entries of tail that the replica's history proves to be committed.
// It returns the Raft index of the last of them, or 0.
func (r *Replica) exportConfirmedTail(tail []wal.Entry, add func(wal.Entry) error) (uint64, error) {
	confirmedIndex, err := r.Store.FindConfirmedIndex(tail)
	if err != nil || confirmedIndex == 0 {
		return 0, err
	}
	export := eventExport{send: add, startIndex: tail[0].Index - 1}
	export.begin()
	if err := export.addEntries(tail[:confirmedIndex-export.startIndex]); err != nil {
		return 0, err
	}
	return confirmedIndex, export.flush()
}

// ReplayEntries applies entries, which must directly follow the replica's state and be of its history.
func (r *Replica) ReplayEntries(entries []wal.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	return r.commitEntries(entries...)
}

// LoadFileWithTail is LoadFile for the start of a new history.
func (r *Replica) LoadFileWithTail(ctx context.Context, input io.Reader) (Summary, error) {
	var tail []wal.Entry // the history must be complete before the live log grows
	file := newFileReader(input)
	file.visitTail = func(entry wal.Entry) { tail = append(tail, entry) }
	summary, err := r.loadFrom(ctx, file, func(events entryProducer) entryProducer { return events })
	if err == nil && len(tail) > 0 {
		err = r.commitEntries(tail...)
	}
	return summary, err
}
