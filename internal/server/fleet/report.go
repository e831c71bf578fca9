package fleet

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Report is what one node said about itself at one time.
type Report struct {
	Key     identity.Key
	Version string
	IsReady bool
	// IsCatchingUp is set during a snapshot or a log replay.
	IsCatchingUp bool
	// HasFailed is set in the last report of a node whose storage failed. Note is the error.
	HasFailed bool
	// Note says what the node is waiting for, if anything.
	Note string
	// RestrictedNote, if not nil, replaces Note for a requester that may not view the fleet. It is not sent.
	RestrictedNote *string
	// LogIndex is 0 on a relay, and until the node is readable.
	LogIndex uint64
	// OldestLogIndex and OldestTime say how far back the node's log reaches. Each is zero if unknown.
	OldestLogIndex uint64
	OldestTime     time.Time
	// Staleness is the feed's bound, negative if that is unknown, and 0 on a voter or a relay.
	Staleness time.Duration
	// PollInterval is 0 unless the node is an idle leaf. Its upstream then renews the report at each poll.
	PollInterval time.Duration
	// SubscriptionCount is not sent. An idle leaf reports when it changes, because the upstream may have restarted.
	SubscriptionCount int
	// Upstream is the feed upstream, or a voter's leader. Relay and RTT describe
	// the connection to it; Relay is zero if that is direct, and RTT if there is none.
	Upstream identity.Key
	Relay    identity.Key
	RTT      time.Duration

	// The nodes that forward the report set the rest.
	age      time.Duration
	hopCount uint64
	// lag is how many log indexes the node was behind the holder of the report,
	// summed hop by hop, so that it does not grow with age.
	lag uint64
}

// VoterReport is what a voter adds to its Report.
type VoterReport struct {
	RaftState string
	Term      uint64
	IsLeader  bool
	// ContactAges holds the time since each other voter was last heard.
	ContactAges map[identity.Key]time.Duration
	// Writes is empty except on the leader.
	Writes []WriteSample
	// DiskHeadroomBytes is how much the store may still grow. It may be negative.
	DiskHeadroomBytes int64
	// IsFreeingLog means that the store has no headroom only until its cleaning has deleted expired log.
	// It is false below protocol version 4.
	IsFreeingLog bool
}

// WriteSample describes the leader's writes during one second.
type WriteSample struct {
	// LogIndex is the index at the end of the second.
	LogIndex        uint64 `json:"log_index"`
	WritesPerSecond uint64 `json:"writes_per_second"`
	// The quantiles are of the time from encoding a batch to applying it. They are 0 without writes.
	CommitP50 time.Duration `json:"commit_p50_ns"`
	CommitP99 time.Duration `json:"commit_p99_ns"`
}

// computeLag returns how far logIndex is behind newestIndex, or 0 if logIndex is unknown.
func computeLag(newestIndex, logIndex uint64) uint64 {
	if logIndex == 0 {
		return 0
	}
	return newestIndex - min(logIndex, newestIndex)
}
