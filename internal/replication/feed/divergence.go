package feed

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// maxBatchSearchEntries bounds the entries of elections and starts that findLastTimedBatch skips.
const maxBatchSearchEntries = 64

// checkHistory detects a child that applied an entry which this cluster does
// not have. Only a forced recovery that lost committed entries can cause that.
func (s *sender) checkHistory(position store.Position) error {
	text := describeDivergence(s.store, position)
	if text == "" {
		return nil
	}
	return errors.Join(errors.New(text), s.conn.WriteMessage(messageDiverged, []byte(text)))
}

// describeDivergence returns how the log of source contradicts position, or "" if it agrees or no longer tells.
func describeDivergence(source *store.Store, position store.Position) string {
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
