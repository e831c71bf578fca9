package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/disk"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

// A data directory holds:
//
//	LOCK        held by the running process
//	owner.json  the format version and whose data this is
//	replica/    log/ and state/; moved or deleted as a whole
//	damaged/    a replica that failed a checksum, kept until its replacement is readable
//	discarded/  a replica that is being deleted
const (
	dataFormatVersion = 1
	lockFileName      = "LOCK"
	ownerFileName     = "owner.json"
	replicaName       = "replica"
	damagedName       = "damaged"
	discardedName     = "discarded"
)

type owner struct {
	FormatVersion int                `json:"format_version"`
	ClusterID     identity.ClusterID `json:"cluster_id"`
	Key           identity.Key       `json:"key"`
	Role          membership.Role    `json:"role"`
}

// DataDirectory is a node's locked data directory.
type DataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

// OpenDataDirectory creates or opens the data directory of config, locks it, and
// verifies that it belongs to key in config's cluster and role.
func OpenDataDirectory(fs vfs.FS, config *Config, key identity.Key) (*DataDirectory, error) {
	d := &DataDirectory{fs: fs, path: config.DataDirectory}
	if err := disk.CreateDirectory(fs, d.path); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	var err error
	if d.lock, err = fs.Lock(d.join(lockFileName)); err != nil {
		return nil, fmt.Errorf("data_dir %s is in use by another process, or cannot be locked: %w", d.path, err)
	}
	if err := d.checkOwner(owner{dataFormatVersion, config.ClusterID, key, config.Role}); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	if err := fs.RemoveAll(d.join(discardedName)); err != nil {
		return nil, errors.Join(fmt.Errorf("finish an interrupted deletion in data_dir: %w", err), d.Close())
	}
	return d, nil
}

// Close releases the lock.
func (d *DataDirectory) Close() error { return d.lock.Close() }

// GetLogPath returns the directory of the log.
func (d *DataDirectory) GetLogPath() string { return d.join(replicaName, "log") }

// GetStatePath returns the directory of the store.
func (d *DataDirectory) GetStatePath() string { return d.join(replicaName, "state") }

func (d *DataDirectory) join(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d *DataDirectory) exists(name string) bool {
	_, err := d.fs.Stat(d.join(name))
	return !errors.Is(err, os.ErrNotExist)
}

func (d *DataDirectory) checkOwner(expected owner) error {
	path := d.join(ownerFileName)
	content, err := disk.ReadFile(d.fs, path)
	if errors.Is(err, os.ErrNotExist) {
		if d.exists(replicaName) {
			return fmt.Errorf("data_dir %s has data but no %s; empty it to copy the data from the cluster", d.path, ownerFileName)
		}
		if content, err = json.MarshalIndent(expected, "", "  "); err != nil {
			return err
		}
		return disk.ReplaceFile(d.fs, path, append(content, '\n'))
	}
	var actual owner
	if err == nil {
		err = json.Unmarshal(content, &actual)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	case actual.FormatVersion != expected.FormatVersion:
		return fmt.Errorf("data_dir %s has format version %d; this release reads version %d", d.path, actual.FormatVersion, expected.FormatVersion)
	case actual.ClusterID != expected.ClusterID:
		return fmt.Errorf("data_dir %s belongs to cluster %s, but cluster_id is %s", d.path, actual.ClusterID, expected.ClusterID)
	case actual.Key != expected.Key:
		return fmt.Errorf("data_dir %s belongs to the node with key %s, but key_file holds %s", d.path, actual.Key, expected.Key)
	case actual.Role != expected.Role:
		return fmt.Errorf("data_dir %s belongs to a %s, but role is %s", d.path, actual.Role, expected.Role)
	}
	return nil
}

// isRepairing reports whether the replica replaces a damaged one and is not yet complete.
func (d *DataDirectory) isRepairing() bool { return d.exists(damagedName) }

// quarantineReplica moves a damaged replica aside. During a repair the earlier one is
// kept instead, because it may be the last copy of acknowledged writes.
func (d *DataDirectory) quarantineReplica() error {
	if d.isRepairing() {
		return d.discard(replicaName)
	}
	if err := d.fs.Rename(d.join(replicaName), d.join(damagedName)); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.path)
}

// discard deletes a subdirectory. The rename keeps a crash from leaving half of it in use.
func (d *DataDirectory) discard(name string) error {
	if err := d.fs.RemoveAll(d.join(discardedName)); err != nil {
		return err
	}
	if err := d.fs.Rename(d.join(name), d.join(discardedName)); err != nil {
		return err
	}
	if err := disk.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	return d.fs.RemoveAll(d.join(discardedName))
}
