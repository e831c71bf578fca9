package parts

import (
	"cmp"

	"github.com/delvane/peerlog/internal/storage/wal"
)

// logEndFileName is in the data directory. It is not part of the record, which earlier releases must still read.
const logEndFileName = "log-end.json"

// LogEnd is the last entry of a log.
type LogEnd struct {
	Term  uint64 `json:"term,string"`
	Index uint64 `json:"index"`
}

// GetLogEnd returns the last entry of log.
func GetLogEnd(log *wal.Log) (end LogEnd) {
	end.Index, end.Term = log.Last()
	return end
}

// IsBefore orders logs as an election does. An entry that replaces another has a later term, so a log that has lost
// nothing never stays before an earlier end of its own.
func (e LogEnd) IsBefore(other LogEnd) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

type logEndRecord struct {
	LogID uint64 `json:"log_id,string"`
	End   LogEnd `json:"end"`
}

// ReadLogEnd returns the latest end that RecordLogEnd has stored for the log with logID, or zero.
func (s *Set) ReadLogEnd(logID uint64) (LogEnd, error) {
	recorded, err := readCheckedFile[logEndRecord](s.FS, s.FS.PathJoin(s.DataDirectory, logEndFileName))
	if recorded == nil || recorded.LogID != logID {
		return LogEnd{}, err
	}
	return recorded.End, nil
}

// RecordLogEnd stores end, unless a later one is stored: a start on a damaged log must not erase the evidence.
func (s *Set) RecordLogEnd(logID uint64, end LogEnd) error {
	if recorded, err := s.ReadLogEnd(logID); err != nil || !recorded.IsBefore(end) {
		return err
	}
	return writeCheckedFile(s.FS, s.FS.PathJoin(s.DataDirectory, logEndFileName), logEndRecord{LogID: logID, End: end})
}
