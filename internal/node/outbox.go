package node

import (
	"math/rand/v2"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/server/outbox"
)

const (
	outboxName = "outbox"
	// unsentWritesName is the file in which a removed leaf leaves the content of its outbox.
	unsentWritesName = "unsent-writes.jsonl"
)

// startOutbox starts the outbox of a leaf, or the forwarding of uploads on a voter or follower.
func (i *instance) startOutbox() error {
	if i.config.Role != membership.RoleLeaf {
		i.service.SetResultSigner(func(upload, result []byte) []byte {
			return queued.SignResult(upload, result, i.transport.GetClusterID(), i.store.ClusterVersion(), i.privateKey)
		})
		i.onStop(outbox.RegisterForwarder(i.transport, i.service.SubmitUpload, i.config.getMemoryBytes()/10).Close)
		return nil
	}
	store, err := outbox.OpenStore(outbox.StoreOptions{
		FS: i.directory.fs, Directory: i.directory.join(outboxName), LimitBytes: i.config.OutboxBytes, Logger: i.logger,
		ExportPath: i.directory.join(unsentWritesName), SuccessionNumber: i.transport.GetSuccessions().GetNumber(),
		ClusterID:          i.config.ClusterID,
		RaiseFormatVersion: func() error { return i.directory.RaiseFormatVersion(version.V4) },
	})
	if err != nil {
		return storageError{err}
	}
	i.deleteFormerMembers()
	i.publishFormerMembers()
	i.outbox = outbox.Start(outbox.Config{
		Store: store, Transport: i.transport, ClusterID: i.config.ClusterID, LeafKey: i.privateKey,
		GetLogIndex: i.service.GetLogIndex, Logger: i.logger, Registerer: i.registry,
		GetUpstream: i.selectUploadPeer, ListFences: i.service.ListUnrecordedFences,
	})
	i.outboxStore = store
	i.onStop(func() {
		i.outbox.Close()
		i.deleteFormerMembers()
		if err := store.Close(); err != nil {
			i.logger.Warn("cannot save the progress of the outbox", "error", err)
		}
		if i.transport.CheckRemoval() != nil && !i.isKeyReplaced {
			i.exportOutbox(store)
		}
	})
	return nil
}

// getOutboxFailure returns a channel that is closed if the outbox must be opened again, or nil without an outbox.
func (i *instance) getOutboxFailure() <-chan struct{} {
	if i.outboxStore == nil {
		return nil
	}
	return i.outboxStore.Failed()
}

// selectUploadPeer lets a leaf upload while its feed waits for space, which may be the space of the outbox.
func (i *instance) selectUploadPeer() identity.Key {
	status := i.subscriber.GetStatus()
	if status.State != feed.StateDiskFull {
		return status.Upstream
	}
	var peers []identity.Key
	for _, voter := range i.store.Members().FilterByRole(membership.RoleVoter) {
		peers = append(peers, voter.Key)
	}
	if len(peers) == 0 { // the member list comes with the snapshot, which does not fit
		peers = i.listReplicaSeeds()
	}
	if len(peers) == 0 {
		return identity.Key{}
	}
	return peers[rand.N(len(peers))]
}

func (i *instance) addOutboxStatus(status *Status) {
	if i.outbox != nil {
		status.Outbox = new(i.outbox.GetStatus())
		status.LimitWarnings = append(status.LimitWarnings, i.outbox.ListWarnings()...)
	}
}

// exportOutbox leaves the outbox as it is, so a leaf that is added again uploads it.
func (i *instance) exportOutbox(store *outbox.Store) {
	path := i.directory.join(unsentWritesName)
	switch writeCount, err := store.Export(path); {
	case err != nil:
		i.logger.Error("cannot export the unsent writes, which remain in the outbox", "path", path, "error", err)
	case writeCount > 0:
		i.logger.Warn("this removed leaf has unsent writes", "count", writeCount, "path", path)
	}
}
