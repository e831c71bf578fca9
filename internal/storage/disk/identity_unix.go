//go:build unix

package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// isSameFile compares inodes. os.SameFile cannot, because vfs wraps the result of os.Stat.
func isSameFile(first, second vfs.FileInfo) bool {
	firstStat, isFirstReal := first.Sys().(*syscall.Stat_t)
	secondStat, isSecondReal := second.Sys().(*syscall.Stat_t)
	if !isFirstReal || !isSecondReal {
		return true // an in-memory file has no inode
	}
	return firstStat.Dev == secondStat.Dev && firstStat.Ino == secondStat.Ino
}
