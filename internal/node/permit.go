package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Permit lets one founder begin the log of a new cluster, once. The founder deletes the file
// before it uses the result, so that a disk that is erased later cannot found a second history.
type Permit struct {
	ClusterID identity.ClusterID  `toml:"cluster_id"`
	Founder   identity.Key        `toml:"founder"`
	Members   []membership.Member `toml:"members"`
}

// bindClusterID replaces the second half of id by a digest of its first half and of founders. No entry
// logs the first member list, so only this makes every founder of one cluster begin with the same list.
func bindClusterID(id identity.ClusterID, founders *membership.List) identity.ClusterID {
	const randomBytes = len(id) / 2
	digest := sha256.Sum256(founders.Append(slices.Clone(id[:randomBytes])))
	copy(id[randomBytes:], digest[:])
	return id
}

// loadPermit returns the founding members, or nil if the node has no permit.
func (p *process) loadPermit() (*membership.List, error) {
	path, key := p.config.PermitFile, p.privateKey.Public()
	if _, err := os.Stat(path); path == "" || errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var permit Permit
	if err := configfile.Load(path, &permit); err != nil {
		return nil, err
	}
	if permit.ClusterID != p.config.ClusterID {
		return nil, fmt.Errorf("%s founds cluster %s, but cluster_id is %s", path, permit.ClusterID, p.config.ClusterID)
	}
	if permit.Founder != key {
		return nil, fmt.Errorf("%s is for the key %s, but key_file holds %s", path, permit.Founder, key)
	}
	members, err := newFirstList(permit.Members)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if self := members.FindByKey(key); self == nil || self.Role != membership.RoleVoter {
		return nil, fmt.Errorf("key_file holds the key %s, which is not a voter in %s", key, path)
	}
	if bindClusterID(permit.ClusterID, members) != permit.ClusterID {
		return nil, fmt.Errorf("the members in %s are not those with which cluster %s was created; "+
			"run `peerlog init` again with the new members, or restore the file and change them after the first start",
			path, permit.ClusterID)
	}
	return members, nil
}

// convertPermit turns the permit, if there is one, into the node's first replica. After a crash
// at any step, the next call continues: the permit or the complete staged replica remains.
func (p *process) convertPermit() error {
	if err := p.directory.AdoptRestoredReplica(p.config); err != nil {
		return err
	}
	members, err := p.loadPermit()
	if err != nil {
		return err
	}
	directory := p.directory
	names, err := directory.fs.List(directory.path)
	if err != nil {
		return storageError{fmt.Errorf("list data_dir: %w", err)}
	}
	if members == nil && !slices.Contains(names, foundingName) {
		return nil
	}
	hasData, err := directory.hasData()
	if err != nil {
		return storageError{fmt.Errorf("list data_dir: %w", err)}
	}
	switch {
	case members == nil:
	case hasData:
		p.logger.Warn("deleting a permit, because this voter has run before", "permit_file", p.config.PermitFile)
	default:
		if err := directory.stageFoundingReplica(members); err != nil {
			return storageError{fmt.Errorf("convert permit_file: %w", err)}
		}
	}
	if members != nil {
		if err := removePermit(p.config.PermitFile); err != nil {
			return err
		}
	}
	if hasData {
		return nil
	}
	if err := directory.installReplica(foundingName); err != nil {
		return storageError{fmt.Errorf("convert permit_file: %w", err)}
	}
	return nil
}

func removePermit(path string) error {
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("permit_file can be used once, and must be in a writable directory, such as data_dir: %w", err)
	}
	return disk.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// stageFoundingReplica durably writes a replica that holds only members and the current cluster version.
func (d *DataDirectory) stageFoundingReplica(members *membership.List) error {
	if err := d.RaiseFormatVersion(version.Current); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.join(foundingName)); err != nil {
		return err
	}
	if err := disk.CreateDirectory(d.fs, d.join(foundingName)); err != nil {
		return err
	}
	log, err := wal.Open(wal.Options{FS: d.fs, Directory: d.join(foundingName, logName), SegmentBytes: minSegmentBytes})
	if err != nil {
		return err
	}
	options := store.Options{FS: d.fs, Directory: d.join(foundingName, stateName), Log: log, InitialMembers: members}
	state, err := store.Open(options)
	if err == nil {
		err = state.Close()
	}
	return errors.Join(err, log.Close())
}
