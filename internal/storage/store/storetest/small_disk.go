package storetest

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SmallDisk reports the files of a Replica as the usage of a disk of TotalBytes. It refuses no write.
type SmallDisk struct {
	vfs.FS
	TotalBytes int64
	// HasOverflowed is set if the files exceeded TotalBytes when a manifest was replaced.
	HasOverflowed atomic.Bool
}

func (d *SmallDisk) getFreeBytes() int64 { return d.TotalBytes - measureFiles(d.FS, "/") }

// measureFiles returns the size of all files under directory.
func measureFiles(fileSystem vfs.FS, directory string) (sizeBytes int64) {
	names, _ := fileSystem.List(directory) // a missing directory uses no space
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		switch info, err := fileSystem.Stat(path); {
		case err != nil: // removed meanwhile
		case info.IsDir():
			sizeBytes += measureFiles(fileSystem, path)
		default:
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// GetDiskUsage implements vfs.FS.
func (d *SmallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.TotalBytes), AvailBytes: uint64(max(d.getFreeBytes(), 0))}, nil
}

// Rename implements vfs.FS.
func (d *SmallDisk) Rename(oldName, newName string) error {
	if d.getFreeBytes() < 0 {
		d.HasOverflowed.Store(true)
	}
	return d.FS.Rename(oldName, newName)
}
