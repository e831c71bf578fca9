package backup

import (
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// writeEventsWithGaps adds the events of a backup between the Raft index afterIndex and the entry separator. Where they
// skip log indexes, it leaves a gap for the plan's HistoryHolders to fill.
//
// A backup does not say at which Raft index the entry after a skip begins. So the gap ends just below that entry's own
// index, and the entries that fill it may repeat its first events.
func (r *Replica) writeEventsWithGaps(afterIndex uint64, separator wal.Entry, produce entryProducer) error {
	end, err := record.DecodeHeader(separator.Data)
	if err != nil {
		return err
	}
	var writer *store.HistoryWriter
	closeWriter := func() {
		if writer != nil {
			writer.Close()
		}
	}
	defer closeWriter()
	// After a restart this is too low, which only leaves a gap that has no log index.
	logIndex := uint64(record.InitialLogIndex)
	err = produce(func(entry wal.Entry) (err error) {
		header := record.Header{BaseLogIndex: logIndex, LastLogIndex: logIndex}
		if len(entry.Data) > 0 {
			if header, err = record.DecodeHeader(entry.Data); err != nil {
				return err
			}
		} else if logIndex < end.BaseLogIndex {
			return nil // it may stand for entries that the backup lacks
		}
		if header.BaseLogIndex > logIndex {
			if writer != nil {
				err = writer.Commit()
			}
			closeWriter()
			writer, afterIndex = nil, entry.Index-1
		}
		if writer == nil && err == nil {
			writer, err = r.Store.NewHistoryWriter(afterIndex, 0, true)
		}
		if err != nil {
			return err
		}
		logIndex = header.LastLogIndex
		return writer.Append([]wal.Entry{entry})
	})
	if err != nil || writer == nil {
		return err
	}
	return writer.Commit()
}
