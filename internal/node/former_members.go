package node

import (
	"errors"
	"io/fs"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// formerMembersName has a leaf's member list from before a succession. If the replica has diverged, the leaf sets it
// aside, and its link may fail before it has another. The outbox must admit its callers meanwhile. The leader checks
// the grants of each queued write again.
const formerMembersName = "former-members"

// saveFormerMembers runs after an adoption. A failure, as on a full disk, must not stop the succession.
func (i *instance) saveFormerMembers() {
	members := i.store.Members()
	if i.config.Role != membership.RoleLeaf || members == nil {
		return
	}
	path := i.directory.join(formerMembersName)
	if err := disk.ReplaceFile(i.directory.fs, path, wire.AppendChecksum(members.Append(nil), 0)); err != nil {
		i.logger.Warn("cannot save the member list for the outbox", "path", path, "error", err)
	}
}

// publishFormerMembers gives the transport the former members while the replica is empty. Their list gets version 1,
// so the successor's voters override the former ones, and each list of the successor replaces it.
func (i *instance) publishFormerMembers() {
	if i.store.Members() != nil || i.transport.GetVoterList().Version <= 1 {
		return
	}
	content, _ := disk.ReadFile(i.directory.fs, i.directory.join(formerMembersName)) // most leaves have none
	encoded, isIntact := wire.StripChecksum(content)
	if !isIntact {
		return
	}
	members, err := membership.DecodeList(encoded)
	if err == nil {
		members, err = newFirstList(members.Members())
	}
	if err != nil {
		i.logger.Warn("cannot use the former member list for the outbox", "error", err)
		return
	}
	i.transport.SetMembers(members)
}

// deleteFormerMembers deletes their file once the replica has a list of the successor.
func (i *instance) deleteFormerMembers() {
	last, members := i.successions.Adopted.GetLast(), i.store.Members()
	if last == nil || members == nil || members.Version() < last.Term {
		return
	}
	if err := i.directory.fs.Remove(i.directory.join(formerMembersName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		i.logger.Debug("cannot delete the former member list", "error", err)
	}
}
