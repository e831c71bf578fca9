package feed

import (
	"context"
	"log/slog"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// progressStepBytes is far above what the heartbeats of a source with a hung disk add in a few seconds.
const progressStepBytes = 4 << 10

// CatchUpConfig configures a CatchUp.
type CatchUpConfig struct {
	Transport *transport.Transport
	Log       *wal.Log
	Store     *store.Store
	// Seeds are voters, which are trusted until the store has a member list.
	Seeds  []identity.Key
	Logger *slog.Logger
	// CheckFormerLog may be nil.
	CheckFormerLog CheckFormerLogFunc
}

// CatchUp lets a voter copy committed state from another voter, outside Raft.
type CatchUp struct{ receiver *receiver }

// NewCatchUp returns a CatchUp that is idle until Run.
func NewCatchUp(config CatchUpConfig) *CatchUp {
	local := &replica{log: config.Log, store: config.Store}
	created := newReceiver(config.Transport, membership.RoleVoter, config.Seeds, config.Logger, local)
	created.checkFormerLog = config.CheckFormerLog
	return &CatchUp{receiver: created}
}

// CatchUpHooks let a voter keep its marker exact. Either may be nil, and an error ends Run.
type CatchUpHooks struct {
	// BeforeReplace runs before entries that start at index and term are appended,
	// and with term 0 before a snapshot is installed at index.
	BeforeReplace func(index, term uint64) error
	// AfterApply runs after entries were applied, and with none after a snapshot was installed.
	AfterApply func(entries []wal.Entry) error
}

func (h CatchUpHooks) notifyReplace(index, term uint64) error {
	if h.BeforeReplace == nil {
		return nil
	}
	return markFatal(h.BeforeReplace(index, term))
}

func (h CatchUpHooks) notifyApply(entries []wal.Entry) error {
	if h.AfterApply == nil {
		return nil
	}
	return markFatal(h.AfterApply(entries))
}

// Run follows another voter: a snapshot if needed, and then committed entries,
// which it syncs and applies. It keeps the term and the vote,
// raises the commit index, and keeps any suffix of the log that does not conflict.
//
// Run returns ctx's error, a storage error or ErrDiverged, once it no longer uses
// the log or the store. Nothing else may change them meanwhile. Calls must not overlap.
func (c *CatchUp) Run(ctx context.Context, hooks CatchUpHooks) error {
	c.receiver.replica.hooks = hooks
	return c.receiver.run(ctx)
}

// GetStatus returns the state of the subscription. Its Upstream is zero outside Run.
func (c *CatchUp) GetStatus() Status { return c.receiver.getStatus() }

// GetTransferProgress returns a value that changes while data arrives, also within one message, and while
// a snapshot is written.
func (c *CatchUp) GetTransferProgress() int64 {
	progress := c.receiver.sources.getUpstreamBytes() / progressStepBytes
	if snapshot := c.GetStatus().CatchUp; snapshot != nil {
		progress += snapshot.DoneBytes
	}
	return progress
}
