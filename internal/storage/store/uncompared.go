package store

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// UncomparedName is the name of Options.UncomparedPath in the parent of a node's Options.Directory.
const UncomparedName = "uncompared"

var errUncompared = protocol.Errorf(protocol.CodeUnavailable,
	"its value files are of version 1, and have yet to match those of a majority of the voters")

// uncomparedFlag records that the store has loaded value files without block checksums, so that a file which
// replaced another cannot be detected. It is a file, because the next checkpoint has checksums of the wrong blocks.
type uncomparedFlag struct {
	fileSystem vfs.FS
	path       string // empty if the flag is never set
	isSet      atomic.Bool
}

func (f *uncomparedFlag) load(fileSystem vfs.FS, path string) error {
	if f.fileSystem, f.path = fileSystem, path; path == "" {
		return nil
	}
	_, err := fileSystem.Stat(path)
	f.isSet.Store(err == nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *uncomparedFlag) set() error {
	if f.path == "" || f.isSet.Swap(true) {
		return nil
	}
	return disk.ReplaceFile(f.fileSystem, f.path, nil)
}

// CheckCompared fails with protocol.CodeUnavailable while no value may be served; see Options.UncomparedPath.
// The store's own reads work meanwhile.
func (s *Store) CheckCompared() error {
	if s.uncompared.isSet.Load() {
		return errUncompared
	}
	return nil
}

// MarkCompared makes CheckCompared succeed. It is not synced, because a crash only repeats the comparison.
func (s *Store) MarkCompared() error {
	if err := s.uncompared.fileSystem.Remove(s.uncompared.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.uncompared.isSet.Store(false)
	return nil
}
