//go:build unix

package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// isSameFile compares inodes. os.SameFile cannot, because vfs wraps the result of os.Stat.
func isSameFile(first, second vfs.FileInfo) bool {
	return getStat(first).Dev == getStat(second).Dev && HasSameInode(first, second)
}

// HasSameInode ignores the device, whose number may change when a disk is attached again.
func HasSameInode(first, second vfs.FileInfo) bool { return getStat(first).Ino == getStat(second).Ino }

// HasOtherLinks reports whether a regular file has more than one hard link.
func HasOtherLinks(info vfs.FileInfo) bool { return getStat(info).Nlink > 1 }

// getStat returns zeros for an in-memory file, which has no inode.
func getStat(info vfs.FileInfo) *syscall.Stat_t {
	if stat, isReal := info.Sys().(*syscall.Stat_t); isReal {
		return stat
	}
	return &syscall.Stat_t{}
}
