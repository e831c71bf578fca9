package backfill

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// oldestInterval is how often the start of the log is compared with the one that was last read.
const oldestInterval = 997 * time.Millisecond

// Oldest says how far back the log of a node reaches.
type Oldest struct {
	// LogIndex is the lowest one whose events the node holds, or 0 if that is not known yet.
	LogIndex uint64
	// Time is the leader's wall time at the oldest event. It is zero if that is unknown.
	Time time.Time
}

// GetOldest returns a result that is at most about a second old.
func (f *Filler) GetOldest() Oldest { return *f.oldest.Load() }

func (f *Filler) trackOldest(ctx context.Context) {
	local := f.config.Store
	ticker := time.NewTicker(oldestInterval)
	defer ticker.Stop()
	// The result covers the entries in scanned. More entries can change it only if it is not final.
	var scanned span
	isFinal := false
	for {
		changed := local.HistoryChanged()
		ranges := local.ListRanges()
		held := span{afterIndex: ranges[0].AfterIndex, throughIndex: ranges[0].ThroughIndex}
		if held.afterIndex != scanned.afterIndex || (held != scanned && !isFinal) {
			oldest, isResultFinal, err := readOldest(local, held)
			if err == nil { // otherwise retention has just dropped the entries, or the store has failed
				f.oldest.Store(&oldest)
				scanned, isFinal = held, isResultFinal
			}
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// readOldest looks for a time in one read of held, since the entries of a version 1 leader have none.
func readOldest(local *store.Store, held span) (oldest Oldest, isFinal bool, err error) {
	oldest.LogIndex, err = local.GetOldestLogIndex()
	if err != nil || held.isEmpty() {
		return oldest, false, err
	}
	entries, _, err := local.ReadHistory(held.afterIndex+1, held.throughIndex, maxReadBytes)
	if err != nil || len(entries) == 0 {
		return oldest, false, err
	}
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		oldest.Time, err = record.DecodeTime(entry.Data)
		if err != nil || !oldest.Time.IsZero() {
			return oldest, true, err
		}
	}
	return oldest, entries[len(entries)-1].Index < held.throughIndex, nil
}
