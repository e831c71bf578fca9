package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const (
	// fenceFileName has the fence with which the next instance forwards the writes of etcd callers. Its ID stays
	// and its epoch rises, so the first of those writes excludes the earlier ones, with no commit of its own.
	fenceFileName = "write-fence"
	fenceFormat   = "%x %d\n"
	// epochsPerInstance exceeds the number of unknown outcomes that one instance reports.
	epochsPerInstance = 1 << 36
)

// reserveFence returns a fence whose epoch excludes the writes of every earlier instance, however that has ended.
// A node without an etcd listener forwards no write, and gets the zero fence.
func (i *instance) reserveFence() (fence protocol.Fence) {
	if i.config.EtcdAddress == "" {
		return protocol.Fence{}
	}
	path := i.directory.join(fenceFileName)
	content, _ := disk.ReadFile(i.directory.fs, path) // an unreadable file names no fence
	_, err := fmt.Sscanf(string(content), fenceFormat, &fence.ID, &fence.Epoch)
	if err != nil || fence.Epoch >= protocol.FinalFenceEpoch {
		fence = protocol.Fence{ID: protocol.NewFenceID()}
	}
	content = fmt.Appendf(nil, fenceFormat, fence.ID, fence.Epoch+epochsPerInstance)
	if err := disk.ReplaceFile(i.directory.fs, path, content); err != nil { // a full disk must not prevent the start
		i.logger.Warn("cannot save the write fence", "path", path, "error", err)
	}
	return fence
}

// releaseFence follows the Close of forwarder. If no abandoned write can apply any more, the next instance starts with
// the epoch 0, of which the cluster keeps no record.
func (i *instance) releaseFence(forwarder *rpc.Client) {
	if i.config.EtcdAddress == "" || len(forwarder.ListUnrecordedFences()) > 0 {
		return
	}
	if err := i.directory.fs.Remove(i.directory.join(fenceFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		i.logger.Debug("cannot delete the write fence", "error", err)
	}
}
