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

// needsKeys reports whether request selects changes that an events-only entry has lost.
func needsKeys(request *protocol.WatchRequest) bool { return !request.OmitPuts || !request.OmitDeletes }

// entryLocation says where the log has one log index.
type entryLocation struct {
	raftIndex uint64
	// jumpEndIndex, unless 0, is the last log index of the lossless jump that the entry records.
	jumpEndIndex uint64
}

// locateEntry finds logIndex for request. Only a reader of the log passes a lossless jump: a watch of keys alone may
// be that of a lock, whose token the jump has replaced.
func locateEntry(state *store.Store, request *protocol.WatchRequest, logIndex uint64) (entryLocation, error) {
	if !needsKeys(request) {
		raftIndex, err := state.FindEventRaftIndex(logIndex)
		return entryLocation{raftIndex: raftIndex}, err
	}
	raftIndex, err := state.FindRaftIndex(logIndex)
	if err != nil && request.IncludeEvents {
		if end, isFound := state.FindLosslessJump(logIndex); isFound {
			return entryLocation{raftIndex: end.RaftIndex, jumpEndIndex: end.LogIndex}, nil
		}
	}
	return entryLocation{raftIndex: raftIndex}, err
}

// findNextEntry returns the entry from which the log continues the cursor.
func (w *watcher) findNextEntry(ctx context.Context) (next entryLocation, err error) {
	err = w.hub.runRead(ctx, func() error {
		var retainedIndex uint64
		if w.isFindingOldest {
			if retainedIndex, err = w.hub.store.FindRetainedStart(); err != nil {
				return err
			}
		}
		next, err = locateEntry(w.hub.store, w.request, max(w.cursor+1, retainedIndex))
		if retainedIndex <= w.cursor+1 || protocol.GetCode(err) == protocol.CodeCompacted {
			return err
		}
		return protocol.NewCompactedError(w.cursor+1, retainedIndex)
	})
	if gap, isGap := errors.AsType[store.PendingGapError](err); isGap && gap.IsLost && ctx.Value(gapKey{}) == nil {
		refusal := protocol.Errorf(protocol.CodeUnavailable, "%v", gap)
		refusal.Index = gap.LastIndex + 1
		return entryLocation{}, refusal
	}
	return next, err
}

// waitForNextEntry is findNextEntry that waits for the backfill. Its progress notices stay at the cursor.
func (w *watcher) waitForNextEntry(ctx context.Context) (entryLocation, error) {
	timeout := time.NewTimer(gapTimeout)
	defer timeout.Stop()
	for {
		changed := w.hub.store.HistoryChanged()
		next, err := w.findNextEntry(ctx)
		if !errors.Is(err, store.ErrBackfillPending) {
			return next, err
		}
		if ctx.Value(gapKey{}) != nil {
			return entryLocation{}, protocol.NewCompactedError(w.cursor+1, w.hub.store.Position().LogIndex+1)
		}
		select {
		case <-changed:
		case <-w.idle:
			if err := w.sendProgress(); err != nil {
				return entryLocation{}, err
			}
		case <-timeout.C:
			gap, hasBounds := errors.AsType[store.PendingGapError](err)
			if hasLeader, isSet := ctx.Value(leaderCheckKey{}).(func() bool); hasBounds && isSet && !hasLeader() {
				return entryLocation{}, protocol.NewCompactedError(gap.FirstIndex, gap.LastIndex+1)
			}
			return entryLocation{}, protocol.Errorf(protocol.CodeUnavailable, "%v", err)
		case <-ctx.Done():
			return entryLocation{}, context.Cause(ctx)
		}
	}
}

// replay delivers the events through targetIndex from the history and the live log.
func (w *watcher) replay(ctx context.Context, targetIndex uint64) error {
	if w.cursor >= targetIndex || w.isKeyUnchanged(ctx) && w.isInFirstHistory() {
		w.cursor = max(w.cursor, targetIndex)
		return nil
	}
	w.hub.chunks.addUser()
	defer w.hub.chunks.removeUser()
	for w.cursor < targetIndex {
		next, err := w.waitForNextEntry(ctx)
		switch availableIndex, isFillable := w.findFillableGap(err); {
		case isFillable:
			err = w.fillGap(ctx, availableIndex, false)
		case err != nil:
		case next.jumpEndIndex != 0:
			err = w.deliver(ctx, nil, next.jumpEndIndex, false)
		case w.isKeyUnchanged(ctx) && w.isInLastRange(next.raftIndex):
			w.cursor = targetIndex
		default:
			err = w.replayRange(ctx, next.raftIndex, targetIndex)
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
		if chunk == nil || chunk.baseLogIndex > w.cursor || (chunk.isEventsOnly && needsKeys(w.request)) {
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

// isInFirstHistory reports whether the cluster has had no restore or recovery. Either may have discarded a later
// version of an unchanged key, which the receiver has seen.
func (w *watcher) isInFirstHistory() bool {
	return w.hub.store.FoundingIndex() == 0 && w.hub.store.Position().Term < record.MinForcedTermSkip
}

// isInLastRange reports whether the log is whole from raftIndex on, so that no restore or succession follows.
func (w *watcher) isInLastRange(raftIndex uint64) bool {
	ranges := w.hub.store.ListRanges()
	last := ranges[len(ranges)-1]
	return raftIndex > last.AfterIndex && !last.IsEventsOnly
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
