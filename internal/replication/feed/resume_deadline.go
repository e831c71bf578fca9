package feed

import (
	"time"

	"github.com/delvane/peerlog/internal/storage/store"
)

// A child looks for an upstream that can resume its snapshot for minResumeDelay,
// plus the time to receive the staged bytes again at resumeBytesPerSecond.
const (
	minResumeDelay       = 5 * time.Second
	maxResumeDelay       = time.Minute
	resumeBytesPerSecond = 10e6
)

// resumeDeadline decides when a node gives up its staged snapshot. With a short retention only its sender has the log
// for it, and that node may be restarting. The deadline outlives a search, because a voter with no leader restarts its
// copy sooner, and a node with a stale upstream makes many short searches. One search uses it at a time.
type resumeDeadline struct {
	time time.Time // zero before the first refusedResume
	// stagedBytes is the progress at that refusal. Any other progress cancels the deadline.
	stagedBytes int64
}

// recordRefusal returns the deadline.
func (d *resumeDeadline) recordRefusal(local *store.Store) time.Time {
	if _, stagedBytes := local.GetStagedProgress(); d.time.IsZero() || d.stagedBytes != stagedBytes {
		transferTime := time.Duration(float64(stagedBytes) / resumeBytesPerSecond * float64(time.Second))
		d.time, d.stagedBytes = time.Now().Add(min(minResumeDelay+transferTime, maxResumeDelay)), stagedBytes
	}
	return d.time
}

// getResumeIndex returns the value for joinRequest, which is 0 after the deadline.
func (d *resumeDeadline) getResumeIndex(local *store.Store) uint64 {
	raftIndex, stagedBytes := local.GetStagedProgress()
	if !d.time.IsZero() && d.stagedBytes == stagedBytes && !time.Now().Before(d.time) {
		return 0
	}
	return raftIndex
}
