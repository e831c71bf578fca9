package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// roleRecordName holds a roleRecord, once that differs from the configured role. It is outside the replica, so that
// it outlives a repair. A node that loses it starts in the configured role, and learns its role again.
//
//	role (1) | obeys floor | member list version (varint) | checksum
const roleRecordName = "role"

// roleRecord is the role in which a node runs. That of a voter or follower comes from the member list.
type roleRecord struct {
	role membership.Role
	// obeysFloor is set for a voter, a standby and a demoted voter.
	obeysFloor bool
	// membersVersion is that of the list which has caused the last change, or 0. The replica may be older.
	membersVersion uint64
}

func newRoleRecord(configured membership.Role) roleRecord {
	return roleRecord{role: configured, obeysFloor: configured == membership.RoleVoter}
}

// roleChange ends an instance, which the next one continues in another role.
type roleChange struct{ next roleRecord }

func (c roleChange) Error() string { return fmt.Sprint("the node is restarting as a ", c.next.role) }

// loadRoleRecord takes a damaged record for a missing one.
func (d *DataDirectory) loadRoleRecord(configured membership.Role) (roleRecord, error) {
	initial := newRoleRecord(configured)
	if !configured.IsFullReplica() {
		return initial, nil
	}
	data, err := disk.ReadFile(d.fs, d.join(roleRecordName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return initial, fmt.Errorf("read %s, which may be deleted: %w", d.join(roleRecordName), err)
	}
	content, isIntact := wire.StripChecksum(data)
	if !isIntact {
		return initial, nil
	}
	return wire.Decode(content, func(decoder *wire.Decoder) roleRecord {
		return roleRecord{
			role: membership.Role(decoder.ReadUint8()), obeysFloor: decoder.ReadBool(), membersVersion: decoder.ReadUint(),
		}
	})
}

// IsVoter reports whether the stopped node with the role configured has last run as a voter.
func (d *DataDirectory) IsVoter(configured membership.Role) bool {
	record, _ := d.loadRoleRecord(configured) // which is the configured role after an error
	return record.role == membership.RoleVoter
}

// changeRole runs while the storage is closed, and returns errNextStage or a storageError.
func (p *process) changeRole(next roleRecord) error {
	if err := p.saveRoleRecord(next); err != nil {
		return storageError{fmt.Errorf("change the role to %s: %w", next.role, err)}
	}
	return errNextStage
}

// saveRoleRecord is idempotent, so a crash before its last step only repeats the others.
func (p *process) saveRoleRecord(next roleRecord) error {
	p.logger.Info("restarting in the role that the member list gives this node",
		"role", next.role, "obeys_floor", next.obeysFloor, "members_version", next.membersVersion)
	if next.role != p.roleRecord.role {
		if err := p.revokeVerification(); err != nil {
			return err
		}
	}
	content := wire.AppendUint(wire.AppendBool([]byte{byte(next.role)}, next.obeysFloor), next.membersVersion)
	return disk.ReplaceFile(p.directory.fs, p.directory.join(roleRecordName), wire.AppendChecksum(content, 0))
}

// revokeVerification makes the replica prove itself again, as after a reboot. A follower's marker has no term, vote
// or start, so it would verify an old disk of a voter. A voter's marker that a follower has found stays, because it
// shows that the disk is old.
//
// The disk is not recorded as lost. A recovery under an earlier voter list could then omit it, although it is intact
// and may hold the only newer entries that those voters can reach.
func (p *process) revokeVerification() error {
	if err := p.directory.RaiseFormatVersion(version.V3); err != nil { // version 2 would run the configured role
		return err
	}
	if err := p.directory.getUnverifiedFlag().Set(); err != nil {
		return err
	}
	file, err := wal.OpenMarker(p.options.MarkerFS, p.config.MarkerFile)
	if err != nil {
		return err
	}
	if marker, _ := file.Read(); p.roleRecord.role == membership.RoleVoter || marker.StartID == 0 {
		err = file.Clear()
	}
	return errors.Join(err, file.Close())
}
