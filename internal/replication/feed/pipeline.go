package feed

import (
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// minPipelinedBytes in one commit indicate a backlog. Writing and syncing take about 40% of such a commit.
const minPipelinedBytes = 1 << 20

// backgroundApply applies synced entries while the next ones are written.
type backgroundApply struct {
	position store.Position // after the entries
	done     chan struct{}
	err      error // set before done is closed
}

func countDataBytes(entries []wal.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func (r *replica) startApplyLocked(entries []wal.Entry, position store.Position) {
	started := &backgroundApply{position: position, done: make(chan struct{})}
	r.applying = started
	go func() {
		defer close(started.done)
		started.err = r.applyEntries(entries)
	}()
}

// waitForApply returns once the store has every committed entry. Its error is fatal, and every later call repeats it.
func (r *replica) waitForApply() error {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	return r.waitForApplyLocked()
}

func (r *replica) waitForApplyLocked() error {
	if r.applying == nil {
		return nil
	}
	<-r.applying.done
	if r.applying.err != nil {
		return r.applying.err
	}
	r.applying = nil
	return nil
}

// getWrittenPositionLocked returns the position that the next entry must follow.
func (r *replica) getWrittenPositionLocked() store.Position {
	if r.applying != nil {
		return r.applying.position
	}
	return r.store.Position()
}
