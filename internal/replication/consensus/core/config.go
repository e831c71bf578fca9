package core

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// A Machine measures time by counting ticks. A ticker drops ticks, so the time for
// which a process was paused or starved expires nothing.
const (
	// ElectionTicks is the election timeout.
	ElectionTicks = 30
	// PollTicks is the interval of polls and lane probes.
	PollTicks = 5

	heartbeatTicks = 3
	// A voter ignores vote requests for leaseTicks after hearing from a leader.
	// It is below ElectionTicks because heartbeats reach voters at different times.
	leaseTicks = 20
	// A leader resigns after quorumTicks without hearing from a quorum.
	quorumTicks = 36
	// A voter is unhealthy once a log write or an apply has taken unhealthyTicks.
	unhealthyTicks = 15
	// A report is used for reportTicks after it arrives.
	reportTicks = 2 * ElectionTicks

	// expiredTick is so far in the past that every timeout since then has expired.
	expiredTick = -1 << 40
)

const (
	// MaxInflightBytes sustains 700 MB/s to one voter at a 45 ms round trip.
	MaxInflightBytes = 32 << 20
	// maxAppendBytes bounds the entries of one message, so that a slow link still
	// yields frequent acknowledgements. A larger entry travels alone.
	maxAppendBytes      = 64 << 10
	maxInflightMessages = 4096
	maxApplyingBytes    = 32 << 20
	maxUncommittedBytes = 128 << 20
	// A follower drops appends while its disk or store is this far behind.
	maxBacklogBytes = 2 * maxUncommittedBytes
	maxWriteJobs    = 16384
	// A leader keeps up to maxTailFactor times Config.TailBytes for a lagging voter.
	maxTailFactor = 8

	minLinkBytesPerSecond = 128 << 10
)

// EstimateTransferTime returns the time that byteCount needs on the slowest supported link.
func EstimateTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minLinkBytesPerSecond
}

// Config configures a Machine and its Storage. It has no defaults; consensus.Config describes the options.
type Config struct {
	ClusterID identity.ClusterID
	Key       identity.Key
	// BootID is random, and differs for each process. Its first 8 bytes give the start ID.
	BootID identity.BootID
	Random *rand.Rand
	Logger *slog.Logger
	// Clock may be nil. The voter then measures no slowness, and neither sends nor answers probes.
	Clock Clock

	TickInterval   time.Duration
	TailBytes      int
	MaxEntryBytes  int
	PlacementDelay time.Duration
	LeaderSite     string
	ConfirmsVoters bool
	ForwardAppends bool
}

// readClock returns 0 without a Clock.
func (c *Config) readClock() time.Duration {
	if c.Clock == nil {
		return 0
	}
	return c.Clock.Now()
}

func (c *Config) convertTicks(tickCount int64) time.Duration {
	return c.TickInterval * time.Duration(tickCount)
}
