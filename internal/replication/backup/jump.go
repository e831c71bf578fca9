package backup

import (
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// describeJump returns separator as the history keeps it. If the succession loses no write after base,
// that entry covers the skipped log indexes, so that readers of the log pass them.
func (f *Founding) describeJump(separator wal.Entry, base store.Position) wal.Entry {
	plan := f.Plan
	// A command of protocol version 3 sets no embargo for the writes of a superseded successor.
	isLossless := plan.MinLockEmbargo == 0 && len(plan.Superseded) == 0 && f.BackupPath == ""
	if isLossless && plan.LogIndex > base.LogIndex+1 {
		stamp := record.Stamp{Writer: record.ClusterWriter, UnixMillis: plan.UnixMillis}
		span := record.Span{Stamp: stamp, LastIndex: plan.LogIndex - 1, ClockRunBase: base.LogIndex}
		separator.Data = store.NewLosslessJump(base, span).Encode()
	}
	return separator
}
