package node

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// getMaxClusterVersion returns the highest cluster version that this node lets the leader log.
func (i *instance) getMaxClusterVersion() version.Protocol {
	if i.config.HoldClusterVersion {
		return i.store.ClusterVersion()
	}
	return version.Current
}

// applyClusterVersion makes a voter follow a cluster version that its store has newly applied.
func (i *instance) applyClusterVersion() error {
	applied := i.store.ClusterVersion()
	if i.config.Role != membership.RoleVoter {
		return nil
	}
	if applied == i.clusterVersion {
		return i.allowRollback()
	}
	if applied > version.Current {
		return fmt.Errorf("the cluster is at version %d, and this release has version %d; upgrade this voter",
			applied, version.Current)
	}
	if applied > version.V1 {
		if err := i.directory.RaiseFormatVersion(); err != nil {
			return storageError{err}
		}
	}
	if i.clusterVersion != 0 {
		i.logger.Info("cluster version changed", "cluster_version", applied)
	}
	i.clusterVersion = applied
	i.transport.SetClusterVersion(applied)
	return nil
}

// allowRollback lowers the format version that a trust record has raised, once the voter has recovered in a cluster
// of version 1. Readability is checked first, because a store that is still behind does not show the cluster's version.
func (i *instance) allowRollback() error {
	if i.clusterVersion > version.V1 || i.replica.CheckReadable() != nil || i.store.ClusterVersion() != version.V1 {
		return nil
	}
	if err := i.directory.lowerFormatVersion(); err != nil {
		return storageError{err}
	}
	return nil
}
