package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// isMountRoot also finds a bind mount of the parent's device, from Linux 5.8 on.
func isMountRoot(path string, info vfs.FileInfo) bool {
	var stat unix.Statx_t
	isInMemory := getStat(info).Ino == 0
	return !isInMemory && unix.Statx(unix.AT_FDCWD, path, 0, 0, &stat) == nil &&
		stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
