package watch

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// gapTimeout is how long a watcher waits for the backfill to reach its next log index. It then ends with
// CodeUnavailable, so that its client may try a node that has the index, or this one again.
const gapTimeout = 5 * time.Second

// needsKeys reports whether the watch selects changes that an events-only entry has lost.
func (w *watcher) needsKeys() bool { return !w.request.OmitPuts || !w.request.OmitDeletes }

// findRaftIndex returns the Raft index from which the log continues the cursor.
func (w *watcher) findRaftIndex(ctx context.Context) (raftIndex uint64, err error) {
	find := w.hub.store.FindEventRaftIndex
	if w.needsKeys() {
		find = w.hub.store.FindRaftIndex
	}
	err = w.hub.runRead(ctx, func() error {
		raftIndex, err = find(w.cursor + 1)
		return err
	})
	return raftIndex, err
}

// waitForRaftIndex is findRaftIndex that waits for the backfill. Its progress notices stay at the cursor.
func (w *watcher) waitForRaftIndex(ctx context.Context) (uint64, error) {
	timeout := time.NewTimer(gapTimeout)
	defer timeout.Stop()
	for {
		changed := w.hub.store.HistoryChanged()
		raftIndex, err := w.findRaftIndex(ctx)
		if !errors.Is(err, store.ErrBackfillPending) {
			return raftIndex, err
		}
		if ctx.Value(gapKey{}) != nil {
			return 0, protocol.NewCompactedError(w.cursor+1, w.hub.store.Position().LogIndex+1)
		}
		select {
		case <-changed:
		case <-w.idle:
			if err := w.sendProgress(); err != nil {
				return 0, err
			}
		case <-timeout.C:
			gap, hasBounds := errors.AsType[store.PendingGapError](err)
			if hasLeader, isSet := ctx.Value(leaderCheckKey{}).(func() bool); hasBounds && isSet && !hasLeader() {
				return 0, protocol.NewCompactedError(gap.FirstIndex, gap.LastIndex+1)
			}
			return 0, protocol.Errorf(protocol.CodeUnavailable, "%v", err)
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// replay delivers the events through targetIndex from the history and the live log.
func (w *watcher) replay(ctx context.Context, targetIndex uint64) error {
	if w.cursor >= targetIndex || w.isKeyUnchanged(ctx) {
		w.cursor = max(w.cursor, targetIndex)
		return nil
	}
	w.hub.chunks.addUser()
	defer w.hub.chunks.removeUser()
	for w.cursor < targetIndex {
		raftIndex, err := w.waitForRaftIndex(ctx)
		if availableIndex, isFillable := w.findFillableGap(err); isFillable {
			err = w.fillGap(ctx, availableIndex)
		} else if err == nil {
			err = w.replayRange(ctx, raftIndex, targetIndex)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replayRange delivers from raftIndex until the cursor reaches targetIndex, or the log does not continue it.
func (w *watcher) replayRange(ctx context.Context, raftIndex, targetIndex uint64) error {
	for w.cursor < targetIndex {
		chunk, err := w.getChunk(ctx, raftIndex)
		if err != nil {
			return err
		}
		if chunk == nil || chunk.baseLogIndex > w.cursor || (chunk.isEventsOnly && w.needsKeys()) {
			return nil
		}
		events, err := chunk.selectEvents(w.request, w.cursor)
		if err != nil {
			return w.newStorageError(err)
		}
		// deliver does not get the chunk, so a slow receiver keeps only its events in memory.
		raftIndex = chunk.nextRaftIndex
		if err := w.deliver(ctx, events, chunk.lastLogIndex, w.isProgressDue()); err != nil {
			return err
		}
	}
	return nil
}

// isKeyUnchanged reports whether the watch is of one key whose current version
// is not after the cursor. Clients resume an idle watch at its last event,
// which can be the whole log ago.
func (w *watcher) isKeyUnchanged(ctx context.Context) bool {
	if !w.request.IsSingleKey() || w.request.IncludeEvents {
		return false
	}
	var current record.KeyValue
	var exists bool
	err := w.hub.runRead(ctx, func() (err error) {
		current, exists, err = w.hub.store.Get(w.request.Key, store.Query{KeysOnly: true})
		return err
	})
	return err == nil && exists && current.ModIndex <= w.cursor
}

// getChunk returns the chunk that covers raftIndex, or nil if the log has no entry from there on.
func (w *watcher) getChunk(ctx context.Context, raftIndex uint64) (*logChunk, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	chunk := w.hub.chunks.find(raftIndex)
	if chunk != nil {
		return chunk, nil
	}
	err := w.hub.runInSlot(ctx, w.hub.replaySlots, func() (err error) {
		if chunk, err = w.hub.chunks.load(w.hub.store, raftIndex); err != nil {
			return w.newStorageError(err)
		}
		return nil
	})
	return chunk, err
}

func (w *watcher) newStorageError(cause error) error {
	return protocol.Errorf(protocol.CodeStorageFailure, "read the log after log index %d: %v", w.cursor, cause)
}
