package node

import (
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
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
		i.onStop(outbox.RegisterForwarder(i.transport, i.service.SubmitUpload).Close)
		return nil
	}
	store, err := outbox.OpenStore(outbox.StoreOptions{
		FS: i.directory.fs, Directory: i.directory.join(outboxName), LimitBytes: i.config.OutboxBytes, Logger: i.logger,
	})
	if err != nil {
		return storageError{err}
	}
	i.outbox = outbox.Start(outbox.Config{
		Store: store, Transport: i.transport, ClusterID: i.config.ClusterID, LeafKey: i.privateKey,
		GetLogIndex: i.service.GetLogIndex, Logger: i.logger, Registerer: i.registry,
		GetUpstream: func() identity.Key { return i.subscriber.GetStatus().Upstream },
	})
	i.onStop(func() {
		i.outbox.Close()
		if err := store.Close(); err != nil {
			i.logger.Warn("cannot save the progress of the outbox", "error", err)
		}
		if i.transport.CheckRemoval() != nil {
			i.exportOutbox(store)
		}
	})
	return nil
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
