package truckload

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/server/outbox"
)

// StartOutbox starts an outbox in memory for a truck that was started with config. Close it before the truck.
func (t *Truck) StartOutbox(config Config) (*outbox.Outbox, error) {
	return t.StartHeldOutbox(config, func() bool { return false })
}

// StartHeldOutbox is StartOutbox for an outbox that takes the truck for offline while isHeld returns true.
func (t *Truck) StartHeldOutbox(config Config, isHeld func() bool) (*outbox.Outbox, error) {
	getUpstream := func() identity.Key {
		if isHeld() {
			return identity.Key{}
		}
		return t.GetFeedStatus().Upstream
	}
	logger := slog.New(slog.DiscardHandler)
	store, err := outbox.OpenStore(outbox.StoreOptions{FS: vfs.NewMem(), Directory: "/outbox", Logger: logger})
	if err != nil {
		return nil, err
	}
	return outbox.Start(outbox.Config{
		Store: store, Transport: t.transport, ClusterID: config.Cluster.ClusterID, LeafKey: config.PrivateKey,
		GetLogIndex: t.getLogIndex, GetUpstream: getUpstream, Logger: logger,
	}), nil
}

func (t *Truck) queueAndFlush(ctx context.Context, txn *protocol.Txn) error {
	if _, err := t.outbox.Queue(ctx, txn, ""); err != nil {
		return err
	}
	if err := t.outbox.Flush(ctx, func(queued.Status) error { return nil }); err != nil {
		return err
	}
	if rejectedCount := t.outbox.GetStatus().RejectedCount; rejectedCount > 0 {
		return fmt.Errorf("the cluster has rejected %d queued writes", rejectedCount)
	}
	return nil
}
