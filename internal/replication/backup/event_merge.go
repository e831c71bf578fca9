package backup

import (
	"context"
	"fmt"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// eventMerge passes on the entries of a backup, and fills the gaps between them from a replica of the same history.
type eventMerge struct {
	source *Replica
	held   []IndexRange // of source
	add    func(wal.Entry) error
	// raftIndex and logIndex end what add has received.
	raftIndex, logIndex uint64
	// emptyEntries wait for the next batch, because the entries that fill a gap may precede them.
	emptyEntries []wal.Entry
}

// mergeEvents returns the producer of the entries of file, which end at endLogIndex, with its gaps filled from held.
func (r *Replica) mergeEvents(
	ctx context.Context, held []IndexRange, file entryProducer, endLogIndex uint64,
) entryProducer {
	return func(add func(wal.Entry) error) error {
		merge := &eventMerge{source: r, held: held, add: add}
		if err := file(func(entry wal.Entry) error { return merge.addFileEntry(ctx, entry) }); err != nil {
			return err
		}
		return merge.fillGap(ctx, endLogIndex)
	}
}

func (m *eventMerge) addFileEntry(ctx context.Context, entry wal.Entry) error {
	if len(entry.Data) == 0 {
		m.emptyEntries = append(m.emptyEntries, entry)
		return nil
	}
	header, err := record.DecodeHeader(entry.Data)
	if err != nil {
		return err
	}
	if err := m.fillGap(ctx, header.BaseLogIndex); err != nil {
		return err
	}
	m.logIndex = header.LastLogIndex
	return m.addEntry(entry)
}

// fillGap adds what the source holds above m.logIndex and through throughLogIndex, and then m.emptyEntries.
func (m *eventMerge) fillGap(ctx context.Context, throughLogIndex uint64) error {
	var lastLogIndex uint64
	for _, held := range m.held {
		if held.First <= throughLogIndex {
			lastLogIndex = min(held.Last, throughLogIndex)
		}
	}
	if lastLogIndex > m.logIndex {
		raftIndex, err := m.source.Store.FindEventRaftIndex(lastLogIndex)
		if err != nil {
			return err
		}
		if raftIndex > m.raftIndex {
			add := func(entry wal.Entry) error { return m.addSourceEntry(entry, throughLogIndex) }
			if err := m.source.exportEvents(ctx, m.raftIndex, store.Position{RaftIndex: raftIndex}, add); err != nil {
				return err
			}
		}
	}
	for _, entry := range m.emptyEntries {
		if entry.Index > m.raftIndex {
			if err := m.addEntry(entry); err != nil {
				return err
			}
		}
	}
	m.emptyEntries = nil
	return nil
}

// addSourceEntry refuses a coalesced entry that reaches beyond the gap, because its events would be there twice.
func (m *eventMerge) addSourceEntry(entry wal.Entry, throughLogIndex uint64) error {
	if len(entry.Data) == 0 {
		return m.addEntry(entry)
	}
	header, err := record.DecodeHeader(entry.Data)
	if err != nil {
		return err
	}
	if header.BaseLogIndex < m.logIndex || header.LastLogIndex > throughLogIndex {
		return fmt.Errorf("the node has the events of the log indexes %d to %d in one entry, "+
			"and the backup lacks some of them", header.BaseLogIndex+1, header.LastLogIndex)
	}
	return m.addEntry(entry)
}

func (m *eventMerge) addEntry(entry wal.Entry) error {
	m.raftIndex = entry.Index
	return m.add(entry)
}
