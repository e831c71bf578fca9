package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// A data directory holds:
//
//	LOCK        held by the running process
//	owner.json  the format version and whose data this is
//	replica/    log/, state/ and a voter's trust record; moved or deleted as a whole
//	founding/   a replica that is being made from a permit
//	damaged/    a replica that failed a checksum, kept until its replacement is readable
//	discarded/  a replica that is being deleted
const (
	lockFileName  = "LOCK"
	ownerFileName = "owner.json"
	replicaName   = "replica"
	logName       = "log"
	stateName     = "state"
	foundingName  = "founding"
	damagedName   = "damaged"
	discardedName = "discarded"
)

type owner struct {
	FormatVersion version.Protocol   `json:"format_version"`
	ClusterID     identity.ClusterID `json:"cluster_id"`
	Key           identity.Key       `json:"key"`
	Role          membership.Role    `json:"role"`
}

// DataDirectory is a node's locked data directory.
type DataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer

	ownerMutex syncutil.Mutex // guards owner and its file
	owner      owner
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
	expected := owner{FormatVersion: version.V1, ClusterID: config.ClusterID, Key: key, Role: config.Role}
	if err := d.checkOwner(expected); err != nil {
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
func (d *DataDirectory) GetLogPath() string { return d.join(replicaName, logName) }

// GetStatePath returns the directory of the store.
func (d *DataDirectory) GetStatePath() string { return d.join(replicaName, stateName) }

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
		return d.writeOwner(expected)
	}
	var actual owner
	if err == nil {
		err = json.Unmarshal(content, &actual)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	case actual.FormatVersion < version.V1 || actual.FormatVersion > version.Current:
		return fmt.Errorf("data_dir %s has format version %d; this release reads versions 1 to %d",
			d.path, actual.FormatVersion, version.Current)
	case actual.ClusterID != expected.ClusterID:
		return fmt.Errorf("data_dir %s belongs to cluster %s, but cluster_id is %s", d.path, actual.ClusterID, expected.ClusterID)
	case actual.Key != expected.Key:
		return fmt.Errorf("data_dir %s belongs to the node with key %s, but key_file holds %s", d.path, actual.Key, expected.Key)
	case actual.Role != expected.Role:
		return fmt.Errorf("data_dir %s belongs to a %s, but role is %s", d.path, actual.Role, expected.Role)
	}
	d.owner = actual
	return nil
}

func (d *DataDirectory) writeOwner(next owner) error {
	content, err := json.MarshalIndent(next, "", "  ")
	if err != nil {
		return err
	}
	if err := disk.ReplaceFile(d.fs, d.join(ownerFileName), append(content, '\n')); err != nil {
		return err
	}
	d.owner = next
	return nil
}

// RaiseFormatVersion durably makes older releases refuse the directory. A voter calls it before it
// stores anything that they would misread, such as a loss record, which they would ignore and vote.
func (d *DataDirectory) RaiseFormatVersion() error {
	d.ownerMutex.Lock()
	defer d.ownerMutex.Unlock()
	if d.owner.FormatVersion == version.Current {
		return nil
	}
	raised := d.owner
	raised.FormatVersion = version.Current
	return d.writeOwner(raised)
}

// isRepairing reports whether the replica replaces a damaged one and is not yet complete.
func (d *DataDirectory) isRepairing() bool { return d.exists(damagedName) }

// quarantineReplica moves a damaged replica aside. During a repair the earlier one is
// kept instead, because it may be the last copy of acknowledged writes.
func (d *DataDirectory) quarantineReplica() error {
	if d.isRepairing() {
		return d.discard(replicaName)
	}
	return d.renameSubdirectory(replicaName, damagedName)
}

func (d *DataDirectory) renameSubdirectory(oldName, newName string) error {
	if err := d.fs.Rename(d.join(oldName), d.join(newName)); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.path)
}

// discard deletes a subdirectory. The rename keeps a crash from leaving half of it in use.
func (d *DataDirectory) discard(name string) error {
	if err := d.fs.RemoveAll(d.join(discardedName)); err != nil {
		return err
	}
	if err := d.renameSubdirectory(name, discardedName); err != nil {
		return err
	}
	return d.fs.RemoveAll(d.join(discardedName))
}
