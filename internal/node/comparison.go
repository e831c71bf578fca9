package node

import (
	"github.com/delvane/peerlog/internal/replication/comparison"
	"github.com/delvane/peerlog/internal/storage/store"
)

// getUncomparedPath returns store.Options.UncomparedPath. A leaf has none, because it must serve while it is offline.
func (i *instance) getUncomparedPath() string {
	if !i.config.Role.IsFullReplica() {
		return ""
	}
	return i.directory.join(replicaName, store.UncomparedName)
}

// comparedReplica is not readable while its store awaits the first comparison.
type comparedReplica struct {
	replica
	store *store.Store
}

func (r comparedReplica) CheckReadable() error {
	if err := r.replica.CheckReadable(); err != nil {
		return err
	}
	return r.store.CheckCompared()
}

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
