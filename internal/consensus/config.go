package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wal"
)

// Defaults and limits of Config.
const (
	DefaultElectionTimeout = 300 * time.Millisecond
	MinElectionTimeout     = 30 * time.Millisecond
	DefaultPlacementDelay  = 5 * time.Minute
	DefaultTailBytes       = 32 << 20
)

// The loop measures time by counting the ticks that it receives. A ticker drops
// ticks, so the time for which a process was paused or starved expires nothing.
const (
	electionTicks  = 30
	heartbeatTicks = 3
	// A voter ignores vote requests for leaseTicks after hearing from a leader.
	// It is below electionTicks because heartbeats reach voters at different times.
	leaseTicks = 20
	// A leader resigns after quorumTicks without hearing from a quorum.
	quorumTicks = 36
	// A voter is unhealthy once a log write or an apply has taken unhealthyTicks.
	unhealthyTicks = 15
	// A leader that applies nothing steps down after stallTicks if a quorum of
	// other voters is healthy, and after maxStallTicks regardless.
	stallTicks    = 3 * electionTicks
	maxStallTicks = 15 * electionTicks
	handoverTicks = 3 * electionTicks
	readTicks     = 80 // spans most failovers, and refuses a minority within 1 s
	pollTicks     = 5
	// A report is used for reportTicks after it arrives.
	reportTicks = 2 * electionTicks
	// Joint recovery waits gatherTicks for absent voters: each one that arrives
	// lets it tolerate one more old disk.
	gatherTicks = 10 * electionTicks
	roundTicks  = 5 * electionTicks
)

const (
	// maxAppendBytes bounds the entries of one message, so that a slow link still
	// yields frequent acknowledgements. A larger entry travels alone.
	maxAppendBytes = 64 << 10
	// maxInflightBytes sustains 700 MB/s to one voter at a 45 ms round trip.
	maxInflightBytes    = 32 << 20
	maxInflightMessages = 4096
	maxSendQueueBytes   = 2 * maxInflightBytes
	maxInboxBytes       = 2 * maxInflightBytes
	maxApplyingBytes    = 32 << 20
	maxUncommittedBytes = 128 << 20
	// A follower drops appends while its disk or store is this far behind.
	maxBacklogBytes = 2 * maxUncommittedBytes
	maxWriteJobs    = 16384
	// A leader keeps up to maxTailFactor times TailBytes for a lagging voter.
	maxTailFactor = 8
)

// Config configures a Node. The Node is the only writer of Log, Store and Marker
// until Shutdown returns nil.
type Config struct {
	Transport *transport.Transport
	Log       *wal.Log
	Store     *store.Store
	Marker    *wal.MarkerFile
	ClusterID identity.ClusterID
	// CatchUp copies committed entries, or a snapshot, from another voter into
	// Log and Store until ctx ends. It calls onEntries after each apply.
	CatchUp func(ctx context.Context, onEntries func([]wal.Entry)) error
	// ElectionTimeout is DefaultElectionTimeout if 0. Every other timeout scales with it.
	ElectionTimeout time.Duration
	// TailBytes is the amount of applied log kept in memory, or DefaultTailBytes
	// if 0. A voter that is further behind uses CatchUp.
	TailBytes int
	// PlacementDelay is for how long another voter must have a clearly shorter quorum
	// round trip before an elected leader hands over to it, or DefaultPlacementDelay if 0.
	PlacementDelay time.Duration
	// ForceRecovery lets joint recovery proceed with a bare quorum of voters that have
	// data, until this node first sees a leader. It restores service when no other
	// voter can be started, and is off because one old disk among them can then lose
	// acknowledged writes. See docs/recovery.md and journal/recovery.md.
	ForceRecovery bool
	// ForwardAppends makes this voter, while it leads, send one copy of each entry to each
	// other site, where a voter passes it on. With voters placed 3/2/2 that halves the
	// wide-area bytes. It is off because a failed forwarder also interrupts the rest of its
	// site; turn it on if links between sites are metered or nearly full. See
	// journal/site-forwarding.md.
	ForwardAppends bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

func (c *Config) applyDefaults() error {
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.TailBytes = cmp.Or(c.TailBytes, DefaultTailBytes)
	c.PlacementDelay = cmp.Or(c.PlacementDelay, DefaultPlacementDelay)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	switch {
	case c.Transport == nil || c.Log == nil || c.Store == nil || c.Marker == nil || c.CatchUp == nil:
		return errors.New("consensus requires Transport, Log, Store, Marker and CatchUp")
	case c.ElectionTimeout < MinElectionTimeout:
		return fmt.Errorf("election timeout is %v, below the minimum of %v", c.ElectionTimeout, MinElectionTimeout)
	case c.TailBytes < 0:
		return fmt.Errorf("TailBytes is %d, expected 0 or more", c.TailBytes)
	}
	return nil
}

func (c *Config) convertTicks(tickCount int64) time.Duration {
	return c.ElectionTimeout * time.Duration(tickCount) / electionTicks
}
