package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Defaults and limits of Config.
const (
	DefaultElectionTimeout = 300 * time.Millisecond
	MinElectionTimeout     = 30 * time.Millisecond
	DefaultPlacementDelay  = 30 * time.Second
	DefaultTailBytes       = 32 << 20
)

const (
	maxSendQueueBytes = 2 * core.MaxInflightBytes
	maxInboxBytes     = 2 * core.MaxInflightBytes
)

// Config configures a Node. The Node is the only writer of Log, Store and Marker
// until Shutdown returns nil.
type Config struct {
	Transport        *transport.Transport
	Log              *wal.Log
	Store            *store.Store
	Marker           *wal.MarkerFile
	ClusterID        identity.ClusterID
	DiskStatusRecord DiskStatusRecord
	// CatchUp copies committed entries, or a snapshot, from another voter into Log and Store.
	CatchUp *feed.CatchUp
	// IsNewerVoter, if not nil, reports whether a member list that is newer than the
	// applied one has key as a voter. A message from such a key is a reason to copy.
	IsNewerVoter func(key identity.Key) bool
	// ElectionTimeout is DefaultElectionTimeout if 0. Every other timeout scales with it.
	ElectionTimeout time.Duration
	// TailBytes is the amount of applied log kept in memory, or DefaultTailBytes
	// if 0. A voter that is further behind uses CatchUp.
	TailBytes int
	// PlacementDelay is for how long another voter must be better placed
	// before the leader hands over to it, or DefaultPlacementDelay if 0.
	PlacementDelay time.Duration
	// LeaderSite, if it is this voter's site, makes it better placed than any voter for which that is not so.
	LeaderSite string
	// ConfirmsVoters states that a list of one or two voters from before cluster version 3 is the cluster's latest.
	// Such a voter needs it once, if it has no marker. It is off because an image from before the cluster grew
	// would then start a second history. See journal/small-voter-lists.md.
	ConfirmsVoters bool
	// ForwardAppends makes this voter, while it leads, send one copy of each entry to each
	// other site, where a voter passes it on. With voters placed 3/2/2 that halves the
	// wide-area bytes. It is off because a failed forwarder also interrupts the rest of its
	// site; turn it on if links between sites are metered. A leader forwards by itself
	// while a link is full. See journal/site-forwarding.md and journal/full-uplink.md.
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
	case c.DiskStatusRecord.FS == nil || c.DiskStatusRecord.Path == "":
		return errors.New("consensus requires TrustRecord.FS and TrustRecord.Path")
	case c.ElectionTimeout < MinElectionTimeout:
		return fmt.Errorf("election timeout is %v, below the minimum of %v", c.ElectionTimeout, MinElectionTimeout)
	case c.TailBytes < 0:
		return fmt.Errorf("TailBytes is %d, expected 0 or more", c.TailBytes)
	}
	return nil
}

func (c *Config) getTickInterval() time.Duration { return c.ElectionTimeout / core.ElectionTicks }

func (c *Config) buildCoreConfig() *core.Config {
	return &core.Config{
		ClusterID: c.ClusterID, Key: c.Transport.Self(), BootID: c.Transport.BootID(),
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: c.Logger,
		Clock: processClock{startTime: time.Now()}, TickInterval: c.getTickInterval(), TailBytes: c.TailBytes,
		MaxEntryBytes:  transport.StreamRaftAppend.MaxFrameBytes() - 2*core.EntryOverheadBytes,
		PlacementDelay: c.PlacementDelay, LeaderSite: c.LeaderSite,
		ConfirmsVoters: c.ConfirmsVoters, ForwardAppends: c.ForwardAppends,
	}
}
