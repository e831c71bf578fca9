package wal

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// findBirthNanos returns the Unix time at which file was created, or 0 if its file system does not tell.
func findBirthNanos(file vfs.File) int64 {
	var status unix.Statx_t
	if file.Fd() == vfs.InvalidFd {
		return 0
	}
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status)
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
