package node

import (
	"fmt"
	"path/filepath"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// RestoredName is the subdirectory of a data directory in which a restore writes a whole data directory.
// A copy of it over an older data directory therefore neither replaces nor mixes with any file there.
const RestoredName = "restored"

// AdoptRestoredReplica makes the replica of a restore, if there is one, the replica of the directory.
func (d *DataDirectory) AdoptRestoredReplica(config Config) error {
	restoredReplica := filepath.Join(RestoredName, replicaName)
	if !d.exists(restoredReplica) {
		return nil
	}
	if hasData, err := d.hasData(); err != nil {
		return storageError{fmt.Errorf("list data_dir: %w", err)}
	} else if hasData {
		return fmt.Errorf("data_dir %s holds the data of a restore beside data from an earlier start; "+
			"delete its subdirectory %q to keep the earlier data, or move everything else out to use the restore",
			d.path, RestoredName)
	}
	config.DataDirectory = d.join(RestoredName)
	// A restore names the key of the member list, and the directory that from before any rotation.
	memberKey := d.owner.Key
	if privateKey, err := identity.LoadPrivateKey(config.KeyFile); err == nil && privateKey.GetFirstKey() == d.owner.Key {
		memberKey = privateKey.Public()
	}
	restored, err := OpenDataDirectory(d.fs, &config, memberKey)
	if err != nil {
		return err
	}
	if err := restored.Close(); err != nil {
		return err
	}
	if err := d.RaiseFormatVersion(version.Current); err != nil {
		return storageError{err}
	}
	if err := d.installReplica(restoredReplica); err != nil {
		return storageError{err}
	}
	if err := disk.SyncDirectory(d.fs, config.DataDirectory); err != nil {
		return storageError{err}
	}
	return d.fs.RemoveAll(config.DataDirectory)
}
