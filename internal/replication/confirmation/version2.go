package confirmation

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// askVersion2 gets the verdict of a voter that sends no samples. Its feed compares a position with its history.
func (c *Confirmer) askVersion2(ctx context.Context, voter identity.Key, own logBounds) (verdict, error) {
	probe, err := feed.OpenProbe(ctx, c.Transport, voter)
	if err != nil {
		return verdictUnknown, err
	}
	defer probe.Close()
	position, err := findTimedPosition(c.Log, min(own.CommitIndex, probe.RaftIndex))
	if err != nil {
		return verdictUnknown, err
	}
	switch {
	case position.RaftIndex != 0:
	case probe.RaftIndex < own.CommitIndex:
		return verdictUnknown, nil
	case c.Store == nil:
		return verdictConsistent, nil // the log has no write that a repair could keep
	case c.Store.Position().RaftIndex > probe.RaftIndex:
		return verdictUnknown, nil
	default:
		position = c.Store.Position()
	}
	switch hasDiverged, err := probe.HasDiverged(position); {
	case err != nil:
		return verdictUnknown, err
	case hasDiverged:
		return verdictContradicted, nil
	default:
		return verdictConsistent, nil
	}
}

// findTimedPosition returns the position after the last batch through lastIndex that has a cluster time, or zero.
func findTimedPosition(log *wal.Log, lastIndex uint64) (position store.Position, err error) {
	err = searchBackwards(log, lastIndex, func(entry wal.Entry) bool {
		position = store.DecodeTimedPosition(entry)
		return position.RaftIndex == 0
	})
	return position, err
}
