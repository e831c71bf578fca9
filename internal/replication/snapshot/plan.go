// Package snapshot holds the rules of a snapshot transfer: when a replica needs
// one, how long its sender keeps the log for it, and how fast it progresses.
// The store produces and installs the chunks, and the feed carries them.
package snapshot

import (
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// After a snapshot the receiver copies the backlog too, and its watches wait for that.
// So a short or small backlog is replayed even if a snapshot would be smaller.
const (
	minBacklogBytes = 16 << 20
	minBacklogTime  = 10 * time.Second
	minReplayBytes  = 2 << 20 // a leaf's share of the backlog

	// minShare accounts for the sender's work: it reads the whole log to replay
	// a part of it, however small the part.
	minShare = 1.0 / 256
)

// Everything is the filter of a voter or a follower.
var Everything = store.Filter{Prefixes: membership.AllPrefixes, IncludeSystem: true}

// IsSmallerThanReplay reports whether a replica at position, which holds what
// filter selects, should receive a snapshot although log could bring it up to date.
func IsSmallerThanReplay(log *wal.Log, source *store.Store, position store.Position, filter store.Filter) bool {
	if source.Position().ClusterTime-position.ClusterTime < minBacklogTime {
		return false
	}
	backlogBytes := log.EstimateBytesAfter(position.RaftIndex)
	if backlogBytes < minBacklogBytes {
		return false
	}
	share := EstimateShare(log, position.RaftIndex, source.Position().RaftIndex, filter)
	replayBytes := float64(backlogBytes) * max(share, minShare)
	omitThrough := position.LogIndex
	if filter.IncludeSystem {
		// The receiver copies each omitted value on its own disk, and shows nothing new
		// meanwhile. That beats a leaf's link, but not one that can carry the whole log.
		omitThrough = 0
	}
	return replayBytes >= minReplayBytes && float64(source.EstimateSnapshotBytes(omitThrough, filter)) < replayBytes
}
