package main

import (
	"os"
	"path/filepath"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// createWorkDirectory creates and locks a directory beside path. It first deletes those that killed commands have left
// for the same path, because they hold copies of the data and the space that this command needs.
func createWorkDirectory(path string) (directory string, remove func(), err error) {
	// The name must be one that no operator would choose.
	parent, prefix := filepath.Dir(path), filepath.Base(path)+".peerlog-work-"
	entries, err := os.ReadDir(parent)
	if err != nil {
		return "", nil, err
	}
	pattern := regexp.MustCompile("^" + regexp.QuoteMeta(prefix) + `\d+` + regexp.QuoteMeta(disk.TemporarySuffix) + "$")
	for _, entry := range entries {
		if !entry.IsDir() || !pattern.MatchString(entry.Name()) {
			continue
		}
		if removeAbandoned, err := lockWorkDirectory(filepath.Join(parent, entry.Name())); err == nil {
			removeAbandoned()
		}
	}
	if directory, err = os.MkdirTemp(parent, prefix+"*"+disk.TemporarySuffix); err != nil {
		return "", nil, err
	}
	remove, err = lockWorkDirectory(directory)
	return directory, remove, err
}

// lockWorkDirectory fails while another command uses directory.
func lockWorkDirectory(directory string) (remove func(), err error) {
	file, err := vfs.Default.OpenDir(directory)
	if err != nil {
		return nil, err
	}
	if err := disk.TryLock(file); err != nil {
		file.Close()
		return nil, err
	}
	return func() {
		file.Close()                // Windows deletes no open directory
		_ = os.RemoveAll(directory) // the next command repeats this
	}, nil
}
