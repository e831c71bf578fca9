package feed

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// UnverifiedFlag locates an empty file that exists while a replica is known to be possibly older than
// what its node has shown. TrustDiskOffline does not trust such a replica. The zero value is never set.
type UnverifiedFlag struct {
	FS vfs.FS
	// Path must be moved, copied and deleted together with the log and the store.
	Path string
}

func (f UnverifiedFlag) isSet() (bool, error) {
	if f.FS == nil {
		return false, nil
	}
	_, err := f.FS.Stat(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Set makes the next start wait for an upstream, unless a marker verifies the replica.
func (f UnverifiedFlag) Set() error { return f.store(true) }

// store makes isSet durable.
func (f UnverifiedFlag) store(isSet bool) error {
	wasSet, err := f.isSet()
	switch {
	case err != nil || f.FS == nil || wasSet == isSet:
		return err
	case isSet:
		return disk.ReplaceFile(f.FS, f.Path, nil)
	}
	if err := f.FS.Remove(f.Path); err != nil {
		return err
	}
	return disk.SyncDirectory(f.FS, f.FS.PathDir(f.Path))
}
