package node

import (
	"errors"
	"io/fs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// The file joinIndexName holds the Raft index after which the log of a follower or leaf first began, as a varint
// with a checksum. It is outside the replica, so that it outlives a repair.
const joinIndexName = "join-index"

// loadJoinIndex passes the recorded index to the store. Without one, the node only copies less of a lost log.
func (i *instance) loadJoinIndex() {
	data, err := disk.ReadFile(i.directory.fs, i.directory.join(joinIndexName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	content, isIntact := wire.StripChecksum(data)
	if !isIntact {
		i.logger.Warn("ignoring a damaged or unreadable file", "file", i.directory.join(joinIndexName), "error", err)
		return
	}
	decoder := wire.NewDecoder(content)
	i.store.SetJoinIndex(decoder.ReadUint())
}

// recordJoinIndex runs when the node becomes ready. After a failure, the next start tries again.
func (i *instance) recordJoinIndex() {
	role := i.role
	if role == membership.RoleVoter || role == membership.RoleRelay || i.directory.exists(joinIndexName) {
		return
	}
	raftIndex := max(i.log.ListRanges()[0].AfterIndex, 1)
	i.store.SetJoinIndex(raftIndex)
	data := wire.AppendChecksum(wire.AppendUint(nil, raftIndex), 0)
	if err := disk.ReplaceFile(i.directory.fs, i.directory.join(joinIndexName), data); err != nil {
		i.logger.Warn("cannot record where the log began", "error", err)
	}
}
