package node

import "github.com/delvane/peerlog/internal/replication/comparison"

// startComparison makes a full replica take part in the continuous comparison. A replica that differs fails its store
// with store.ErrCorrupt, which ends every read, snapshot and backup, and makes supervise start the repair.
func (i *instance) startComparison() {
	comparer := comparison.Start(comparison.Config{
		Transport:    i.transport,
		Store:        i.store,
		IsLeader:     i.isLeader,
		IsServing:    i.isVerified,
		PassDuration: i.options.ComparisonPassDuration,
		Logger:       i.logger,
		Registerer:   i.registry,
	})
	i.onStop(comparer.Close)
}
