package feed

import (
	"context"
	"log/slog"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wal"
)

// CatchUpConfig configures a CatchUp.
type CatchUpConfig struct {
	Transport *transport.Transport
	Log       *wal.Log
	Store     *store.Store
	// Seeds are voters, which are trusted until the store has a member list.
	Seeds  []identity.Key
	Logger *slog.Logger
}

// CatchUp lets a voter copy committed state from another voter, outside Raft.
type CatchUp struct{ receiver *receiver }

// NewCatchUp returns a CatchUp that is idle until Run.
func NewCatchUp(config CatchUpConfig) *CatchUp {
	local := &replica{log: config.Log, store: config.Store}
	return &CatchUp{newReceiver(config.Transport, membership.RoleVoter, config.Seeds, config.Logger, local)}
}

// Run follows another voter: a snapshot if needed, and then committed entries,
// which it syncs, applies and passes to onEntries. It keeps the term and the vote,
// raises the commit index, and keeps any suffix of the log that does not conflict.
//
// Run returns ctx's error, a storage error or ErrDiverged, once it no longer uses
// the log or the store. Nothing else may change them meanwhile. Calls must not overlap.
func (c *CatchUp) Run(ctx context.Context, onEntries func([]wal.Entry)) error {
	c.receiver.replica.onEntries = onEntries
	return c.receiver.run(ctx)
}

// GetStatus returns the state of the subscription. Its Upstream is zero outside Run.
func (c *CatchUp) GetStatus() Status { return c.receiver.getStatus() }
