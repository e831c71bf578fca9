package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// maxBatchSearchEntries bounds the entries of elections and starts that findLastTimedBatch skips.
	maxBatchSearchEntries = 64
	// aheadCheckInterval is how often a child that is ahead of this node is compared with a ReadIndex.
	aheadCheckInterval = time.Second
	stagedIndexTimeout = 5 * time.Second
)

// checkHistory returns once this node has applied the child's position, and detects a child that applied an entry
// which this cluster does not have. Only a recovery that lost committed entries can cause that.
func (s *sender) checkHistory(ctx context.Context, position store.Position) error {
	// A child that is ahead waits for this node, so it never goes backwards.
	if err := s.waitForChildIndex(ctx, position.RaftIndex); err != nil {
		return err
	}
	text, err := describeDivergence(s.store, position)
	if err != nil {
		return err
	}
	if text != "" {
		if s.kind == kindSubscription {
			// The child exits, so this node must not be the one with the lost history.
			if _, err := s.server.origin.requestReadIndex(ctx); err != nil {
				return fmt.Errorf("%s, and the upstream cannot confirm its own history: %w", text, err)
			}
		}
		return s.reportDivergence(text)
	}
	select {
	case <-s.historyChecked:
	default:
		close(s.historyChecked)
	}
	return nil
}

// checkStagedHistory returns cursor, or nil to start the snapshot again if its staged chunks are of a lost history.
func (s *sender) checkStagedHistory(ctx context.Context, cursor []byte) ([]byte, error) {
	staged, err := store.DecodeStagedPosition(cursor)
	if err != nil {
		return nil, err
	}
	own := s.store.Position()
	if staged.RaftIndex > own.RaftIndex && staged.Term < own.Term {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stagedIndexTimeout)
	defer cancel()
	if err := s.store.WaitForRaftIndex(ctx, staged.RaftIndex); err != nil {
		return nil, fmt.Errorf("the staged snapshot has raft index %d, which this node lacks: %w", staged.RaftIndex, err)
	}
	if text, err := describeDivergence(s.store, staged); text != "" || err != nil {
		return nil, err
	}
	return cursor, nil
}

func (s *sender) reportDivergence(text string) error {
	return errors.Join(errors.New(text), s.conn.WriteMessage(messageDiverged, []byte(text)))
}

// waitForChildIndex fails if the cluster has not committed raftIndex, which the child has applied.
func (s *sender) waitForChildIndex(ctx context.Context, raftIndex uint64) error {
	requiredIndex := max(1, raftIndex) // before the first entry there is nothing to copy
	if s.kind != kindSubscription {
		return s.store.WaitForRaftIndex(ctx, requiredIndex)
	}
	for {
		waitCtx, cancel := context.WithTimeout(ctx, aheadCheckInterval)
		err := s.store.WaitForRaftIndex(waitCtx, requiredIndex)
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		readIndex, err := s.server.origin.requestReadIndex(ctx)
		if err == nil && readIndex < raftIndex {
			return s.reportDivergence(describeUncommittedIndex(raftIndex, readIndex))
		}
	}
}

func describeUncommittedIndex(appliedIndex, readIndex uint64) string {
	return fmt.Sprintf("the child has applied raft index %d, but the cluster's log ends at %d", appliedIndex, readIndex)
}

// handleDivergence returns the error that ends a subscription whose start the upstream has contradicted with text.
// A store in repair is empty, so it has sent only the position of its former log.
func (r *receiver) handleDivergence(text string) error {
	if !r.replica.store.IsRepairing() {
		return markFatal(fmt.Errorf("%w: %s", ErrDiverged, text))
	}
	r.logger.Warn("dropping the damaged log, because it has another history than the cluster", "cause", text)
	return errors.Join(errors.New(text), r.replica.store.DropFormerLog())
}

// HasDiverged reports whether the history of source contradicts position, which source has reached.
func HasDiverged(source *store.Store, position store.Position) (bool, error) {
	text, err := describeDivergence(source, position)
	return text != "", err
}

// describeDivergence returns how the history of source contradicts position, or "" if it agrees or no longer tells.
func describeDivergence(source *store.Store, position store.Position) (text string, err error) {
	if position.RaftIndex == 0 || position.RaftIndex >= getReplayBase(source) {
		return describeLogDivergence(source, position), nil
	}
	boundaries, err := source.ListTermBoundaries()
	// A source with a lost history has no boundary of the recovery, and a child of version 1 checks no term.
	own := source.Position()
	boundaries = append(boundaries, record.TermBoundary{RaftIndex: own.RaftIndex, Term: own.Term})
	for _, boundary := range boundaries {
		if boundary.Contradicts(position.RaftIndex, position.Term) {
			return fmt.Sprintf("raft index %d has term %d on the child, and raft index %d has term %d on the upstream",
				position.RaftIndex, position.Term, boundary.RaftIndex, boundary.Term), nil
		}
	}
	return "", err
}

// describeLogDivergence is describeDivergence for a position that the log of source still has.
func describeLogDivergence(source *store.Store, position store.Position) string {
	raftIndex := position.RaftIndex
	term, err := source.GetHistoryTerm(raftIndex)
	if err != nil || raftIndex < getReplayBase(source) || raftIndex == 0 {
		return ""
	}
	if term != position.Term {
		return fmt.Sprintf("raft index %d has term %d on the child and term %d on the upstream",
			raftIndex, position.Term, term)
	}
	// Voters with old disks have forgotten their terms too, so two histories can have the same ones.
	header, isFollowedByStart, isFound := findLastTimedBatch(source, raftIndex)
	// A leaf's entry that ends with a start has no time either, so that leaf keeps an earlier one.
	mayBeEarlier := isFollowedByStart && position.ClusterTime < header.ClusterTime
	hasSameTime := position.ClusterTime == header.ClusterTime || mayBeEarlier
	if !isFound || hasSameTime && position.LogIndex == header.LastLogIndex {
		return ""
	}
	return fmt.Sprintf("raft index %d has log index %d and cluster time %v on the child, and %d and %v on the upstream",
		raftIndex, position.LogIndex, position.ClusterTime, header.LastLogIndex, header.ClusterTime)
}

// findLastTimedBatch returns the header of the last batch through raftIndex that has a cluster time.
// The batch of a voter's start has none, and keeps the log index.
func findLastTimedBatch(source *store.Store, raftIndex uint64) (_ record.Header, isFollowedByStart, isFound bool) {
	afterIndex := max(getReplayBase(source), raftIndex-min(raftIndex, maxBatchSearchEntries))
	for index := raftIndex; index > afterIndex; index-- {
		entries, isEventsOnly, err := source.ReadHistory(index, index, 1)
		if err != nil || isEventsOnly {
			break
		}
		if len(entries[0].Data) == 0 {
			continue
		}
		header, err := record.DecodeHeader(entries[0].Data)
		if err != nil || header.ClusterTime != 0 {
			return header, isFollowedByStart, err == nil
		}
		isFollowedByStart = true
	}
	return record.Header{}, false, false
}
