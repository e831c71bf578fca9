package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A data directory holds:
//
//	LOCK        held by the running process
//	owner.json  the format version and whose data this is
//	join-index  where the log of a follower or leaf first began
//	write-fence-*  the fence of the writes that the node forwards; see write_fence.go
//	replica.json  the ID and the commit index of the log that the node has last used; see package parts
//	mounted-*   a record that replica/, or its log/ or state/, is a volume
//	replica/    log/, state/ and a voter's trust record; moved or deleted as a whole
//	outbox/     a leaf's queued writes, which no repair, succession or removal deletes; see package outbox
//	founding/   a replica that is being made from a permit
//	incoming/   a founding or restored replica that is being copied to the mounts of replica/
//	repair      a request to empty the replica for a repair; see repair.go
//	damaged/    a replica whose repair an earlier release has not finished
//	discarded/  a replica that is being deleted
const (
	lockFileName  = "LOCK"
	ownerFileName = "owner.json"
	replicaName   = parts.ReplicaName
	logName       = parts.LogName
	stateName     = parts.StateName
	foundingName  = "founding"
	incomingName  = "incoming"
	damagedName   = "damaged"
	discardedName = "discarded"

	repairRequestName = "repair"
)

type owner struct {
	FormatVersion version.Protocol   `json:"format_version"`
	ClusterID     identity.ClusterID `json:"cluster_id"`
	Key           identity.Key       `json:"key"`
	Role          membership.Role    `json:"role"`
	// ExcludesVersion2 lengthens the file, so that repairOwner of version 2 does not take the 3 for a damaged 2.
	ExcludesVersion2 bool `json:"excludes_version_2,omitempty"`
	// ExcludesVersion3 does the same for repairOwner of version 3.
	ExcludesVersion3 bool `json:"excludes_version_3,omitempty"`
}

func newOwner(config *Config, key identity.Key) owner {
	return owner{FormatVersion: version.V1, ClusterID: config.ClusterID, Key: key, Role: config.Role}
}

func (o owner) encode() []byte {
	o.ExcludesVersion2 = o.FormatVersion >= version.V3
	o.ExcludesVersion3 = o.FormatVersion >= version.V4
	content, err := json.MarshalIndent(o, "", "  ")
	if err != nil {
		panic(err) // each field has a text form
	}
	return append(content, '\n')
}

// errNoOwner is the failure to reopen a directory without an owner file, which may be a bare mount point.
var errNoOwner = errors.New("is missing or has no " + ownerFileName + "; " + vanishedStorageAdvice)

// DataDirectory is a node's locked data directory.
type DataDirectory struct {
	fs      vfs.FS // fails with disk.ErrDetached once path leads to another directory
	path    string
	closers []io.Closer

	ownerMutex syncutil.Mutex // guards owner and its file
	owner      owner
}

// OpenDataDirectory creates or opens the data directory of config, locks it, and
// verifies that it belongs to key in config's cluster and role.
func OpenDataDirectory(fs vfs.FS, config *Config, key identity.Key) (*DataDirectory, error) {
	d, err := createDataDirectory(fs, config, key)
	if err != nil {
		return nil, err
	}
	if err := d.resumeDeletion(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// createDataDirectory is OpenDataDirectory without resumeDeletion, which a node calls once it serves its status.
func createDataDirectory(fs vfs.FS, config *Config, key identity.Key) (*DataDirectory, error) {
	if err := disk.CreateDirectory(fs, config.DataDirectory); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	return lockDataDirectory(fs, config, key)
}

// reopenDataDirectory is createDataDirectory for a directory that must exist. It writes nothing to any other.
func reopenDataDirectory(fs vfs.FS, config *Config, key identity.Key) (*DataDirectory, error) {
	if err := verifyOwner(fs, config, key); err != nil {
		return nil, err
	}
	return lockDataDirectory(fs, config, key)
}

// verifyOwner only reads.
func verifyOwner(fs vfs.FS, config *Config, key identity.Key) error {
	unlocked := &DataDirectory{fs: fs, path: config.DataDirectory}
	_, _, err := unlocked.readOwner(newOwner(config, key))
	return err
}

func lockDataDirectory(fs vfs.FS, config *Config, key identity.Key) (_ *DataDirectory, err error) {
	pinned, err := disk.PinDirectory(fs, config.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("open data_dir: %w", err)
	}
	d := &DataDirectory{fs: pinned, path: config.DataDirectory, closers: []io.Closer{pinned}}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.Close())
		}
	}()
	// The lock file also excludes version 1, and works where a directory cannot be locked.
	lock, err := pinned.Lock(d.join(lockFileName))
	if err == nil {
		d.closers = append(d.closers, lock)
		err = pinned.LockDirectory()
	}
	if err != nil {
		return nil, fmt.Errorf("data_dir %s is in use by another process, or cannot be locked: %w", d.path, err)
	}
	if err := d.checkOwner(newOwner(config, key)); err != nil {
		return nil, err
	}
	if err := d.getParts().CheckOwnership(); err != nil {
		return nil, err
	}
	if err := errors.Join(d.resumeMove(damagedName), d.resumeMove(discardedName), d.resumeInstall()); err != nil {
		return nil, fmt.Errorf("finish an interrupted move in data_dir: %w", err)
	}
	return d, nil
}

// resumeDeletion can take minutes.
func (d *DataDirectory) resumeDeletion() error {
	if err := d.removeDiscarded(); err != nil {
		return fmt.Errorf("finish an interrupted deletion in data_dir: %w", err)
	}
	return nil
}

// Close releases the locks.
func (d *DataDirectory) Close() (err error) {
	for _, closer := range d.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// GetLogPath returns the directory of the log.
func (d *DataDirectory) GetLogPath() string { return d.join(replicaName, logName) }

// GetStatePath returns the directory of the store.
func (d *DataDirectory) GetStatePath() string { return d.join(replicaName, stateName) }

func (d *DataDirectory) getParts() *parts.Set {
	d.ownerMutex.Lock()
	defer d.ownerMutex.Unlock()
	return &parts.Set{
		FS:             d.fs,
		DataDirectory:  d.path,
		ClusterID:      d.owner.ClusterID,
		Key:            d.owner.Key,
		IsReplicaEntry: func(name string) bool { return !isUnmovedName(name) },
	}
}

// CheckLogPresent fails unless the log and the state belong together. It must precede wal.Open.
func (d *DataDirectory) CheckLogPresent() error { return d.getParts().CheckComplete() }

// CheckLatestLog fails if the voter has used a later replica, because log may then lack acknowledged writes.
func (d *DataDirectory) CheckLatestLog(log *wal.Log) error {
	err := cmp.Or(d.getParts().CheckLatest(), d.getParts().CheckCommitIndex(log))
	if errors.Is(err, parts.ErrLost) {
		return fmt.Errorf("%w; mount the latest volume, or, to accept the loss of the later writes, delete %s",
			err, d.join(parts.RecordFileName))
	}
	return err
}

// prepareOpening fails unless a node with role may open the replica, or create one.
func (d *DataDirectory) prepareOpening(role membership.Role) error {
	check := d.getParts().CheckComplete // the other roles can always copy their data again
	if role == membership.RoleVoter {
		check = d.getParts().CheckLatest
	}
	if err := check(); err != nil {
		return err
	}
	return d.getParts().ForgetIfEmpty()
}

func (d *DataDirectory) join(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d *DataDirectory) exists(name string) bool {
	_, err := d.fs.Stat(d.join(name))
	return !errors.Is(err, os.ErrNotExist)
}

func (d *DataDirectory) checkOwner(expected owner) error {
	actual, isRepaired, err := d.readOwner(expected)
	d.owner = actual
	switch {
	case isRepaired:
		return d.writeOwner(actual)
	case !errors.Is(err, errNoOwner):
		return err
	case d.exists(replicaName) && !d.hasOnlyEmptyMounts():
		return fmt.Errorf("data_dir %s has data but no %s; move the data aside to copy it from the cluster",
			d.path, ownerFileName)
	default:
		return d.writeOwner(expected)
	}
}

// readOwner fails unless the owner file names the cluster, key and role of expected.
func (d *DataDirectory) readOwner(expected owner) (actual owner, isRepaired bool, err error) {
	path := d.join(ownerFileName)
	content, err := disk.ReadFile(d.fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return owner{}, false, fmt.Errorf("data_dir %s %w", d.path, errNoOwner)
	}
	if errors.Is(err, syscall.EIO) {
		if recovered, isProven := d.recoverOwner(expected); isProven {
			return recovered, true, nil
		}
		return owner{}, false, fmt.Errorf("%w; if only this file is unreadable, "+
			"move data_dir aside to copy the data from the cluster", err)
	}
	if err != nil {
		return owner{}, false, fmt.Errorf("read %s: %w", path, err)
	}
	err = json.Unmarshal(content, &actual)
	repaired, isRepaired := repairOwner(content, expected)
	// One wrong digit may also be a typing error in the configuration.
	namesAnotherCluster := actual.ClusterID != expected.ClusterID && actual.ClusterID != identity.ClusterID{}
	namesAnotherKey := actual.Key != expected.Key && !actual.Key.IsZero()
	switch {
	case isRepaired && err == nil && (namesAnotherCluster || namesAnotherKey):
		return owner{}, false, fmt.Errorf("%w; if the configuration is right, %s is damaged, so correct it",
			d.compareOwners(actual, expected), path)
	case isRepaired:
		return repaired, true, nil
	case err != nil:
		if recovered, isProven := d.recoverOwner(expected); isProven {
			return recovered, true, nil
		}
		return owner{}, false, fmt.Errorf("%s is damaged; move data_dir aside to copy the data from the cluster: %w",
			path, err)
	default:
		return actual, false, d.compareOwners(actual, expected)
	}
}

// repairOwner recognizes the file of expected with one wrong byte. Another node's file differs in many, and so
// must that of a later format version: it has to add a field. An uncertain version counts as the highest.
func repairOwner(content []byte, expected owner) (repaired owner, isRepaired bool) {
	for candidate := expected; candidate.FormatVersion <= version.Current; candidate.FormatVersion++ {
		intact := candidate.encode()
		if len(intact) != len(content) {
			continue
		}
		wrongCount := 0
		for index := range intact {
			if intact[index] != content[index] {
				wrongCount++
			}
		}
		switch wrongCount {
		case 0:
			return owner{}, false
		case 1:
			repaired, isRepaired = candidate, true
		}
	}
	return repaired, isRepaired
}

// recoverOwner replaces an owner file that is lost. The peer cache proves the cluster and the key, because the
// node signs it. A voter's format version is uncertain, so it counts as the highest.
func (d *DataDirectory) recoverOwner(expected owner) (recovered owner, isProven bool) {
	content, err := peerCache{d}.Load()
	if err != nil {
		return owner{}, false
	}
	clusterID, seeds, err := transport.ReadCachedSeeds(content, expected.Key)
	hasOtherRole := slices.ContainsFunc(seeds, func(seed transport.Seed) bool {
		return seed.Key == expected.Key && seed.Role != expected.Role
	})
	if expected.Role == membership.RoleVoter {
		expected.FormatVersion = version.Current
	}
	return expected, err == nil && clusterID == expected.ClusterID && !hasOtherRole
}

func (d *DataDirectory) compareOwners(actual, expected owner) error {
	switch {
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
	return nil
}

func (d *DataDirectory) writeOwner(next owner) error {
	if err := disk.ReplaceFile(d.fs, d.join(ownerFileName), next.encode()); err != nil {
		return err
	}
	d.owner = next
	return nil
}

// RaiseFormatVersion durably makes the releases below formatVersion refuse the directory. A node calls it
// before it stores anything that they would misread.
func (d *DataDirectory) RaiseFormatVersion(formatVersion version.Protocol) error {
	d.ownerMutex.Lock()
	defer d.ownerMutex.Unlock()
	if d.owner.FormatVersion >= formatVersion {
		return nil
	}
	raised := d.owner
	raised.FormatVersion = formatVersion
	return d.writeOwner(raised)
}

func (d *DataDirectory) renameSubdirectory(oldName, newName string) error {
	if err := d.fs.Rename(d.join(oldName), d.join(newName)); err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.path)
}

// discard deletes a subdirectory. The rename keeps a crash from leaving half of it in use.
func (d *DataDirectory) discard(name string) error {
	err := d.removeDiscarded()
	if err != nil {
		return err
	}
	if name == replicaName {
		err = d.moveReplica(discardedName)
	} else if err = d.removeFromMounts(name); err == nil {
		err = d.renameSubdirectory(name, discardedName)
	}
	if err != nil {
		return err
	}
	return d.removeDiscarded()
}

func (d *DataDirectory) removeDiscarded() error {
	return errors.Join(
		d.removeFromMounts(discardedName), disk.RemoveAllInSteps(context.Background(), d.fs, d.join(discardedName)))
}
