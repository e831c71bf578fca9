package node

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// The name of an empty file has the fence with which the next instance forwards the writes of etcd callers. Its ID
	// stays and its epoch rises, so the first of those writes excludes the earlier ones, with no commit of its own.
	// A name, unlike content, needs no free block, so a start on a full disk does not use the same epochs again.
	fenceNameFormat = "write-fence-%x-%d"
	// epochsPerInstance exceeds the number of unknown outcomes that one instance reports.
	epochsPerInstance = 1 << 36
)

// reserveFence returns a fence whose epoch excludes the writes of every earlier instance, however that has ended.
// A node without an etcd listener forwards no write, and gets the zero fence.
func (i *instance) reserveFence() (fence protocol.Fence) {
	if i.config.EtcdAddress == "" {
		return protocol.Fence{}
	}
	fence, storedName := i.directory.findFence()
	if storedName == "" || fence.Epoch >= protocol.FinalFenceEpoch {
		fence = protocol.Fence{ID: protocol.NewFenceID()}
	}
	next := protocol.Fence{ID: fence.ID, Epoch: fence.Epoch + epochsPerInstance}
	if err := i.directory.saveFence(next, storedName); err != nil { // which must not prevent the start
		i.logger.Warn("cannot save the write fence", "path", i.directory.path, "error", err)
	}
	return fence
}

// findFence returns an empty name if no file has a fence.
func (d *DataDirectory) findFence() (fence protocol.Fence, name string) {
	names, _ := d.fs.List(d.path) // an unreadable directory names no fence
	for _, name := range names {
		if _, err := fmt.Sscanf(name, fenceNameFormat, &fence.ID, &fence.Epoch); err == nil {
			return fence, name
		}
	}
	return protocol.Fence{}, ""
}

// saveFence replaces the file storedName, unless that name is empty.
func (d *DataDirectory) saveFence(fence protocol.Fence, storedName string) error {
	path := d.join(fmt.Sprintf(fenceNameFormat, fence.ID, fence.Epoch))
	if storedName != "" {
		return errors.Join(d.fs.Rename(d.join(storedName), path), disk.SyncDirectory(d.fs, d.path))
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), disk.SyncDirectory(d.fs, d.path))
}

// releaseFence follows the Close of forwarder. If no abandoned write can apply any more, the next instance starts with
// the epoch 0, of which the cluster keeps no record.
func (i *instance) releaseFence(forwarder *rpc.Client) {
	if i.config.EtcdAddress == "" || len(forwarder.ListUnrecordedFences()) > 0 {
		return
	}
	if _, name := i.directory.findFence(); name != "" {
		if err := i.directory.fs.Remove(i.directory.join(name)); err != nil {
			i.logger.Debug("cannot delete the write fence", "error", err)
		}
	}
}
